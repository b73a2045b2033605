# After a memory rollback, floors are wrong while no connector reaches the server

- **Found by:** the fix of [floors after a rollback](floor-after-memory-rollback.md).
- **Symptom:** a read at the floor of a new commit returns a lost row, within its budget or with a label.
- **Cause:** in one execution the connectors are down or cut off, and the server runs on. In the other it is restored to a snapshot from that time, after the connectors have published later commits. Its state and its input are the same.
- **State:** open. To refuse a floor in the second would fail the application's SQL in the first.
- **Test:** the expected failure in `test/knownbugs`.
