# During `one history`, `backup --allow-stale` saved the outdated history

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the first member of a grown source had started an epoch on an old copy, and all three waited for `one history`. `backup` and `export` exited with 0, and 20 of 20 prices lacked an acknowledged write that the other two held.
- **Cause:** `listSnapshotNodes` ranks by the applied index, which does not order two histories. An epoch raises it without any write.
- **Fix:** while no node is current and a member waits for `one history`, the command waits until `--timeout`. It then fails with each node's index, and says to stop those whose history is not to be saved.
- **Test:** `TestStaleSnapshotFailsWhileMembersHoldTwoHistories` in `cmd/freshpath`.
- **Cost:** one side must be stopped before a stale backup. Only members report the conflict, so a head that has followed the stopped side must be stopped too.
