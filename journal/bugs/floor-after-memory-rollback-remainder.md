# After a memory rollback, floors are wrong while no connector reaches the server

- **Found by:** the fix of [floors after a rollback](floor-after-memory-rollback.md).
- **Symptom:** a read at the floor of a new commit returns a lost row, within its budget or with a label.
- **Cause:** `get_floor` cannot tell two executions apart. In both, a memory snapshot is taken at position P, no connector reaches the server afterwards, and the application commits and calls it.
  1. The connectors are cut off at P, and the server runs on. The floor F must be one that they reach when they return.
  2. The connectors stream on, and publish an index above F. The server is then restored, and they are cut off.

  Its memory, clock and input are the same, so it returns the same F, which the caches of the second execution have passed. A cache gets the same request as for a floor that was taken before the restore.
- **State:** open. These alternatives were considered:

  | alternative | why it fails |
  | --- | --- |
  | an error without a confirmation | It fails the application's SQL in the first execution. That was the first fix, and was undone. |
  | the ceiling as the floor | It relies on the server's clock, which is restored too. In the first execution only a snapshot reaches it. |
  | a wait beyond 5 s | The server ends the connectors' backends after 10 s in both executions, which are then the same again. |
  | a floor that carries a random nonce, which a cache must have seen in the stream | It would work. But a floor is one integer in SQL, the protocols and the clients, and floors are merged by their maximum, which would drop a nonce. A second function would leave `get_floor` wrong. |

- **Prototype, not kept:** without a confirmation, `get_floor` wrote a nonce as a non-transactional logical message, which a read-only transaction may do, and returned the ceiling.
  A connector that decoded the message took a snapshot. The script passed. But every outage of the connectors with one such call caused a snapshot of all tables:
  with 2 million rows and one connector, a read at the floor was fresh 5.8-6.1 s after its restart instead of 0.2 s, in three restarts each.
  Every role may emit that message. A snapshot on the lost branch would also still pass the ceiling of a restored clock, which the script does not simulate.
- **Test:** the expected failure in `test/knownbugs`.
- **Since fixed:** see [the decision](../postgres-floors-and-sessions.md). The script is now a regression test.
