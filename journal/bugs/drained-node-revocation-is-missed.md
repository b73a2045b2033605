# The leader missed a revocation that only a drained node had saved

- **Found by:** an independent test of the fixes (model-labelled), area guards.
- **How it showed:** as for [the leader's sample](unsampled-revocation-is-missed.md), with the only running cache drained.
- **Cause:** the command sends a revocation to the standby nodes too, and counts them, but the leader asked only the active ones.
- **Fix:** the leader asks both. It asks no removed node, which the command does not count, and whose silent address would delay every change.
- **Test:** `TestCollectionAsksStandbyNodes`.
- **Cost:** a silent standby node also delays a change from a token by 2 s, until it is removed.
