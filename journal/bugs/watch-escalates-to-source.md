# A watch escalated its first rows

- **Found by:** a model tester.
- **How it showed:** with the replicas down, ten watches of one row each cost 1,280 escalations.
- **Cause:** its reads followed the policy of their path, although the manual says that a watch never escalates.
- **Fix:** they carry `ForbidsEscalation`, also to the caches of other shards. The code that shrank a page after a shortage of tokens is deleted, with its regression script, which required the escalation.
- **Test:** `TestWatchDoesNotEscalate` in `internal/role/cache`.
- **Cost:** while every replica of a shard is down, a new watch or `Replicate` of rows that are not resident is refused, although reads escalate. A cache of the previous release ignores the flag.
