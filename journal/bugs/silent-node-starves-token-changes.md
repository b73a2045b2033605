# One silent node made concurrent changes from tokens fail

- **Found by:** an independent test of the fixes (model-labelled), area guards.
- **How it showed:** with one cache paused, 7 of 12 concurrent `credential revoke` commands stored nothing. [The collection at each change](revoked-token-adds-credential-after-partition.md) caused it.
- **Cause:** the leader waits 2 s for a silent node between a sender's dial and its change, and takes no change if another was stored since that dial. Each retry waited again, so one change passed every 2 s.
- **Fix:** for 2 s after a change has failed only for that reason, the changes from the same token skip the nodes that were silent. The leader had just accepted that token without them, so it gains no access.
- **Rejected:** to skip them for every token, or after any failure, would let a revoked one through just after a partition.
- **Cost:** a revocation that only such a node has can be missed for 2 s longer.
- **Test:** `TestSilentNodeDoesNotDelayEachConcurrentChangeInTurn` in `cmd/freshpath`, and `TestSilentNodeIsSkippedBrieflyAndOnlyForOneCaller`.
