# A restarted cache accepts the age of one frozen view builder (open)

- **Found by:** an independent test (model-labelled), area history, as a remainder of `frozen-upstream-understates-age.md`.
- **How it shows:** the only builder is cut off, its clocks lose 2.5 s, and the cache restarts. It answers the old aggregate as fresh with an age of 4.7 s, 7.1 s after the write (budget 5 s).
- **Cause:** `admitWatermark` takes `Freezes.NewestMoment` as the second opinion for every stream without an age, but only the base stream records it. While that is healthy, the moment is the present and bounds nothing.
- **Candidate fix:** save a moment for each dataset.
