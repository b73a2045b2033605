# One outdated joined member ended the wait of `cluster up`

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** three of four joined members stored a drain. Only the fourth ran at a start with changed flags, and the cache became active again.
- **Cause:** any answer counted, although the silent members were still a majority.
- **Fix:** the wait lasts while they are.
- **Test:** `TestChangedFlagsNeedAnAnswerFromEveryJoinedMajority` in `internal/control/localcluster`.
- **Cost:** the start waits for more members, without which the source has no quorum.
