# A watch of an outdated table gets all its rows again four times a second (open)

- **Found by:** an independent test (model-labelled). bec09488 introduced it.
- **Promise:** a watch delivers its rows and then their changes, and a migration affects no other table.
- **Trigger:** a mapped column is renamed, so its table stays outdated, under 100 HTTP watches of 2,000 rows.
- **Result:** 2,268 resets in 6 s, and 159 MiB/s. With 600 watches, a new watch of another table took 1 s instead of 0.04 s. 2a49b363 and the control had no reset.
- **Cause:** the source repeats the status of an outdated table every 250 ms, and each repetition breaks the watch's queue. A load that takes longer starts again.
- **Suggested fix:** load again only when the interval of the last valid state changes.
- **Script:** `postgres/outdated-watch-reloads-without-end`.
