# A deposed leader could stop the source for a conflict that did not exist

- **Found by:** a review, and an independent test (both model-labelled), area source recovery.
- **How it showed:** a leader was paused just after its election, and its predecessor returned and committed a bulk transaction. When it resumed, two of three members stopped for `another history`, and their recovery started an epoch, with every disk intact.
  That took 4 and 5 attempts at 28f3c00. With the fix, 36 attempts showed none.
- **Cause:** `lacksEntry` took the term of a committed entry for the term in which it was committed. A later leader can commit an entry of an earlier term, which the leaders in between lack (Figure 8 of the Raft paper).
  A member that is catching up can show such an entry as its last committed one.
- **Fix:** a tip carries the member's term. A leader of an earlier term in the same epoch concludes nothing from a missing entry, unless it is a sole voter, and its verdict verifies no log.
- **Test:** `TestDeposedLeaderLacksEntryWithoutConflict` in `internal/store/consensus`.
- **Cost:** a real conflict that the lineage does not show is found by the next leader.
