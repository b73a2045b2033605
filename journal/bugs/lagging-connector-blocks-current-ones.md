# After a restart of PostgreSQL, current connectors wait until a lagging one has caught up

- **Found by:** an independent test (model-labelled).
- Trigger: one connector of three is behind, here by 100 s on a slow link, and PostgreSQL restarts. The lagging one reconnects first, here by 1 s. A failover, or a cut of all connectors, takes the same code path (inferred).
- Cause: in `verifyHistory` (internal/role/source/postgres/verification.go), the first connector has every report, takes the witness lock, and streams. `findMissingReport` then rejects its report for the others, because its `serverStart` is not zero. They wait under `case hasWitness`, which renews the deadline without end. The witness answers only after its stream has reached its own heartbeat (`hasWatermark`), which follows its whole backlog.
- **Fix:** a session that is still unverified after a second ends, if another connector is connected and every connector reports. Both then take the reports by the unchanged rule, and wait 1 s before they stream, so that each sees the other's. Each verifies the history with its own stream, and the faster answers. The second doubles with each such end.
- **Failed:** yielding only to a connector that is further ahead. By the times of the last commits, that missed a backlog that was written within 3 s. By positions, [a fast connector yielded to a slow one](fast-connector-yields-to-slow-one.md).
- **Rejected:** letting a peer adopt the unverified session's bound, which needs a new proof that no rollback lies between the two sessions.
- **Cost:** a verification that takes over a second beside a waiting connector starts again. On equally slow links, an outage was 3.6 to 4.0 s longer for that. A third connector that returns while two stream waits for the faster of them.
- **Test:** `TestLaggingConnectorSharesTheVerificationWithACurrentOne`.
