# After a restart of PostgreSQL, current connectors wait until a lagging one has caught up (open)

- **Found by:** an independent test (model-labelled).
- Trigger: one connector of three is behind, here by 100 s on a slow link, and PostgreSQL restarts. The lagging one reconnects first, here by 1 s. A failover, or a cut of all connectors, takes the same code path (inferred).
- Cause: in `verifyHistory` (internal/role/source/postgres/verification.go), the first connector has every report, takes the witness lock, and streams. `findMissingReport` then rejects its report for the others, because its `serverStart` is not zero. They wait under `case hasWitness`, which renews the deadline without end. The witness answers only after its stream has reached its own heartbeat (`hasWatermark`), which follows its whole backlog.
- Suggested fix: let a connector that has only an unverified session report the bound on which that session relies, which is its `s.known` and the start of its session. A peer can then verify that bound with its own stream. It must still exclude a rollback between the two sessions, for example by a challenge that the witness echoes without having verified.
- **Test:** `test/knownbugs/testdata/postgres/lagging-connector-blocks-current-ones/run`, as an expected failure.
