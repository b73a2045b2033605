# After a rollback to a memory snapshot, lost commits satisfied new floors

- **Found by:** the project's own records, as a limit in the manual.
- **Symptom:** until a connector reconnected, a read at the floor of a new commit returned the lost row as fresh.
- **Cause:** `get_floor` trusted the stored verification of the server's run, which a memory snapshot restores too.
- **Fix:** each verified session reads the server's WAL position, and returns it as an index into an unlogged sequence. `get_floor` waits for one at or after its own start. A restored server has no live connection,
  and a statement in a socket buffer has an earlier position. The index includes the offset, so a transaction with an old snapshot fails too. Sessions also confirm during a load.
- **Rejected:** a challenge that `get_floor` writes fails in a read-only transaction. One that travels in the stream would fail whenever decoding lags.
- **Test:** `confirmation_test.go`. `TestFloorAfterDDLIsNotAnsweredInTheOldShape` holds the only heartbeat, so it now sets the sequence itself.
- **Cost:** on loopback with three connectors, in one run of 300 commits each, the median `get_floor` took 3.9 ms, and 0.3 ms in a95a575. With the read at that floor they took 4.7 and 2.9 ms.
  It fails after 5 s while no connector runs, since the server cannot tell that from a snapshot that was taken during such an outage. An existing database needs the SQL that `check` prints.
