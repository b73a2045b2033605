# After a rollback to a memory snapshot, lost commits satisfied new floors

- **Found by:** the project's own records, as a limit in the manual.
- **Symptom:** until a connector reconnected, a read at the floor of a new commit returned the lost row as fresh.
- **Cause:** `get_floor` trusted the stored verification of the server's run, which a memory snapshot restores too.
- **Fix:** each verified session returns the index of its last acknowledged heartbeat into an unlogged sequence, and during a load the server's position. `get_floor` waits for one at or after its own start. A restored server has the connectors'
  backends but no live connection, and a statement in a socket buffer has an earlier index. The wait lasts 5 s, in which a connector reconnects and ends the verification. The index includes the offset, so a transaction with an old snapshot fails.
  A floor is now also within the WAL of the synchronous standbys, so a failover does not leave it above the source.
- **Undone:** the first version raised an error whenever no confirmation came. That failed the application's SQL in every outage of the connectors. [A remainder](floor-after-memory-rollback-remainder.md) is the price.
- **Rejected:** a challenge that `get_floor` writes fails in a read-only transaction. One that travels in the stream would fail whenever decoding lags.
- **Test:** `confirmation_test.go`. `TestFloorAfterDDLIsNotAnsweredInTheOldShape` holds the only heartbeat, so it now sets the sequence itself.
- **Cost:** on loopback with three connectors, in one run of 300 commits each, the median `get_floor` took 3.7 ms, and 0.3 ms in a95a575. With the read at that floor they took 4.6 and 2.5 ms.
  A call waits up to 5 s while all connectors are paused or cut off, until the server has ended their sessions. An existing database needs the SQL that `check` prints.
