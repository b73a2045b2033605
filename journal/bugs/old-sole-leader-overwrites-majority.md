# The majority follows a first member that leads alone on an old disk

- **Found by:** an independent test of the fixes (model-labelled), area source recovery.
- **How it showed:** a source grew from one member to three. With all down, the first started on a disk from before the growth, committed 200 writes, and added the others as learners. They returned after a reboot and followed it.
  20 of 20 prices that all three had saved read fresh with their previous value, in 3 of 3 runs at 025b523 and 2 of 2 at 7571966. The control passed twice.
- **Cause:** Raft messages did not wait for the comparison of histories, which ran five times a second. Both histories had term 3 at the members' last index, so they appended the branch there, and applied its membership.
  By that membership they were learners of a later leader, and they set their history aside. Votes and snapshots were not checked either, so an election could merge the histories too.
- **Fix:** one function, `admitMessage`, passes a Raft message or a snapshot only from a process whose history has been compared, and a leader's only once it is known to hold the member's committed entries.
  `decideConflict` replaces the ranking: a history gives way to a later epoch, as that of a sole voter from before a growth, or to a directory that the operator has restored while both members waited. In any other conflict both stop.
  A second conflict no longer overwrites `lost-history`.
  **Not decidable:** a sole voter's current disk that returns to a source which has grown on its old copy looks the same as the case above. It gives way, and its history stays in `lost-history`.
  The lineage covers only applied entries, and the first version of this fix let a member keep an uncommitted entry of the branch. A leader therefore also compares the hashes of a follower's first 256 uncommitted entries.
- **Test:** `TestOldSoleLeaderNeverReplacesMajority` (108 combinations of length, term, learners, size and the others' restart), `TestGrownBranchAndMajorityBothStop`, `TestCopyOfAnotherHistoryStopsWorkingQuorum`, `TestUncommittedEntriesOfAnotherHistoryAreNotApplied` and
  `TestSecondConflictKeepsFirstLostHistory` in `internal/store/consensus`.
- **Cost:** a new connection between members carries Raft messages after one round trip. A follower that has restarted, or has not voted for a new leader, follows it one round trip later. A member takes no part in Raft until it has applied its committed log.
  In simulated time with round trips of 80 ms, the first read after a restart of all members came after 0.77 s instead of 0.58 s. A failover took 0.39 s before and after (means of 12 runs).
  A follower answers heartbeats during the check, because a leader 900 ms away otherwise stepped down before it ended (`TestDistantMembersFollowNewLeader`).
  A copy of another history on one member now stops a working quorum, which used to set that copy aside.
