# A Python or TypeScript client with a slewed clock refuses healthy reads

- **Model:** the script replaces the client's clock functions by ones that run 8.3% fast, which is chrony's default `maxslewrate`.
- **Promise:** a healthy cache's answers are fresh. The clients of b923b30d refuse none of these reads.
- **Trigger:** a time daemon slews the client's host forward by more than 0.8%.
- **Repeats:** a read after 30 s had `age_ms=2931` for a true 389. Behind a stream delay of 350 ms, 2,989 of 4,761 continuous reads were refused.
- **Cause:** the client compares `CLOCK_MONOTONIC`, which is slewed, with the cache's clock, which is not, and records a freeze about every 30 ms.
  The eight freezes that it keeps then span less than the age, so the merged sum of all earlier ones is added to every answer.
- **Fix:** the comparison allows for a slew of 10%, so these clients miss a freeze below that fraction of the time since the last read. `freeze_vectors.json` tests it.
