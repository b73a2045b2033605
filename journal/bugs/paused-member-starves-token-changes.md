# A paused source member made concurrent changes from tokens fail

- **Found by:** an independent test (model-labelled), area guards.
- **How it showed:** with one follower of three members paused, 10 of 12 concurrent `credential revoke` commands stored nothing.
- **Cause:** the leader [skips silent nodes for 2 s](silent-node-starves-token-changes.md) after it has refused an overtaken change. The command dialed the paused member for 3 s before each retry, so it always came too late.
- **Fix:** after an empty reply that has taken 1.5 s, a sender with a token retries only that member for 2 s, and then goes on to the next. All 12 were stored in each of five runs.
- **Test:** `TestOvertakenChangeIsRetriedBeforeASilentMemberIsDialed`.
- **Cost:** a member that is as slow and does not lead delays each round of the members by 2 s.
