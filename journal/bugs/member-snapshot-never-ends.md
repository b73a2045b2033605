# A wiped member's snapshot could start again without end

- **Found by:** a run on 827 nodes, in which a member had not converged after 47 s, and a model-labelled review of the code. That run was not repeated.
- **How it showed:** in tests on virtual time, no transfer ended while the leader changed every 2 s, or while the feed exceeded the spool's quota.
- **Cause:** a leader that stepped down canceled its transfer. A transfer that lacked space for the writes started again under the same writes.
- **Fix:** the sender continues as a follower, because the rows and the entries are committed. The new leader's transfer waits for it, and the member gives the result to Raft in the present term. A sender or receiver that has lacked space tells the leader, which slows bulk transactions during the next attempts. A spool that still overflows is dropped in favor of the leader's log. A member that cannot store the rows themselves slows nothing.
  A transfer still starts again if its sender stops, and cannot end if writes at the slowed rate exceed both the spool and the leader's log.
- **Test:** `TestSnapshotConvergesAcrossChangesOfLeader` and `TestSnapshotConvergesWithSmallSpool` in `internal/store/consensus`. In one run of real processes, a slowed member's spool overflowed at 147 MB, the leader slowed the feed, and the second transfer ended.
- **Cost:** during such a rebuild, bulk transactions get 2 MiB/s, and interactive ones 1.1 times their usual rate.
