# After a restart of PostgreSQL, current connectors wait until a lagging one has caught up

- **Found by:** an independent test (model-labelled).
- Trigger: one connector of three is behind, here by 100 s on a slow link, and PostgreSQL restarts. The lagging one reconnects first, here by 1 s. A failover, or a cut of all connectors, takes the same code path (inferred).
- Cause: in `verifyHistory` (internal/role/source/postgres/verification.go), the first connector has every report, takes the witness lock, and streams. `findMissingReport` then rejects its report for the others, because its `serverStart` is not zero. They wait under `case hasWitness`, which renews the deadline without end. The witness answers only after its stream has reached its own heartbeat (`hasWatermark`), which follows its whole backlog.
- **Fix:** a session that is still unverified after a second ends for 3 s, if a connector that is further ahead is connected and every connector reports. That one then verifies the history by the unchanged rule. The order of the checkpoints is strict, so two never yield to each other.
- **Rejected:** letting a peer adopt the unverified session's bound, which needs a new proof that no rollback lies between the two sessions. A first version compared the times of the last commits, and missed a backlog that was written within 3 s.
- **Cost:** the lagging connector loses 3 s and decodes its last transaction again.
- **Test:** `TestLaggingConnectorLeavesTheVerificationToACurrentOne`.
