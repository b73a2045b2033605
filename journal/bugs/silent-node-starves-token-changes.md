# One silent node made concurrent changes from tokens fail

- **Found by:** an independent test of the fixes (model-labelled), area guards.
- **How it showed:** with one cache paused, 7 of 12 concurrent `credential revoke` commands stored nothing. [The collection at each change](revoked-token-adds-credential-after-partition.md) caused it.
- **Cause:** the leader waits 2 s for a silent node between a sender's dial and its change, and takes no change if another was stored since that dial. Each retry waited again, so one change passed every 2 s.
- **Fix:** for 2 s after a change has failed only for that reason, the changes from the same token ask only the nodes that were not silent. The leader had just accepted that token without them, so it gains no access.
- **First attempt:** it skipped the silent nodes by name. A retry then drew others from a paused region of 21 nodes, and 7 of 12 commands with different tokens still failed (`silent-region-starves-token-changes`).
- **Rejected:** to skip them for every token, or after any failure, would let a revoked one through just after a partition.
- **Cost:** a revocation that only other nodes have can be missed for 2 s longer.
- **Test:** `TestSilentNodeDoesNotDelayEachConcurrentChangeInTurn` in `cmd/freshpath`, `TestRetryAsksOnlyTheNodesThatWereNotSilent` and `TestSilentNodeIsSkippedBrieflyAndOnlyForOneCaller`.
