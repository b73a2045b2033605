# A watch kept the last value of a failed row until `max_stale`

- **Found by:** a model tester.
- **How it showed:** on a path that degrades, a watch gave a degraded state and then nothing, while `FGET` was refused with `row_failed`.
- **Cause:** each client labeled its last state by age alone, whatever the later refusals said.
- **Fix:** a `row_failed` refusal takes `max_stale` from the last state, in the three clients. That state stays fresh for its budget, so a short failure is not shown.
- **Tests:** `TestFailedRowsAndTheirMarkers`, and one in each package's tests of watches.
- **Cost:** none.
