# After `declare-lost`, a kept row invalidates every new Redis connection that reads it

- **Found by:** an independent test (model-labelled). 9756f1fa introduced it.
- **Promise:** only a session that has seen a lost commit is refused, and a new session is served.
- **Trigger:** the survivor of a `declare-lost` had an entry that it had not applied, as under any write load. A new connection reads that entry's row with `GET`, and then any key of the path.
- **Result:** `invalid_floor`, and the connection is closed, on 5 of 5 connections in each of 2 runs. It lasts until the row is written again. 2a49b363 and the control answer.
- **Cause:** `GET` raises the connection's floor to the row's version (`getShownIndex`), and the epoch's gap now contains the versions of those kept rows.
- **Fix:** the floor also rises to the lower of the answer's `ValidFrom` and the floor that the cache has applied. After an epoch, both are at least its start.
- **What remains:** a retry of such an entry's commit returns its index, which is an invalid floor. So is the row's version as `AFTER`.
- **Test:** `history/kept-row-closes-new-sessions`.
