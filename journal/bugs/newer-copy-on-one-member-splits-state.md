# After a newer copy was restored on one member, the others kept the branch

- **Found by:** an independent test (model-labelled) of [later-node-after-source-has-passed-it](later-node-after-source-has-passed-it.md).
- **How it showed:** the members held different rows for good. After a failover, an acknowledged key read fresh and absent.
- **Cause:** a start on old disks repeats terms. Raft and the history query compare only terms and indexes, so two members appended the leader's entries to their own branch.
- **Fix:** members send each other the ID at their position, before each poll and report and five times a second. The lower-ranked of two conflicting members sets its log and rows aside. A member that has stopped on a branch ranks below one that has not, so the restored copy wins even if it is shorter ([restored-copy-loses-to-unmarked-branch](restored-copy-loses-to-unmarked-branch.md) has the other cases). A recovery from reports waits until each member has applied its committed entries, which the ID then covers. An entry that a member had not known as committed is compared only once it is applied, up to 200 ms later.
  Unique terms would have been simpler for Raft, but an epoch has room for only 2^20, and a random jump would decide which history is more recent.
- **Test:** `TestNewerCopyOnOneMemberReplacesBranch` and `TestCopyOfAnotherHistoryStopsWorkingQuorum` in `internal/store/consensus`.
- **Cost:** five small messages a second between two members. After a power loss everywhere, the election follows the replay of the logs.
