# A watch of an outdated table gets all its rows again four times a second

- **Found by:** an independent test (model-labelled). bec09488 introduced it.
- **Promise:** a watch delivers its rows and then their changes, and a migration affects no other table.
- **Trigger:** a mapped column is renamed, so its table stays outdated, under 100 HTTP watches of 2,000 rows.
- **Result:** 2,268 resets in 6 s, and 159 MiB/s. With 600 watches, a new watch of another table took 1 s instead of 0.04 s. 2a49b363 and the control had no reset.
- **Cause:** the source repeats the status of an outdated table every 250 ms, and each repetition breaks the watch's queue. A load that takes longer starts again.
- **Fix:** the watch loads again when the interval of the last valid state changes, or if its answers did not reach the end of that. Otherwise it only subscribes again. The same run had no reset.
- **Rejected on paper:** a feed that ignores a repeated status. A watch whose own cache follows another connector could then pass the DDL.
- **Test:** `TestRepeatedOutdatedStatusReloadsNoWatch`.
