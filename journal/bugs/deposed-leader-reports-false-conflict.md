# A deposed leader could stop the source for a conflict that did not exist

- **Found by:** a review (model-labelled). It was shown with a constructed message, not with separate processes.
- **How it showed:** a leader that has not yet heard of its successor stopped, with each member that it answered. Their recovery would start an epoch.
- **Cause:** `lacksEntry` took the term of a committed entry for the term in which it was committed. A later leader can commit an entry of an earlier term, which the leaders in between lack (Figure 8 of the Raft paper).
  A member that is catching up can show such an entry as its last committed one.
- **Fix:** a tip carries the member's term. A leader of an earlier term in the same epoch concludes nothing from a missing entry, unless it is a sole voter, and its verdict verifies no log.
- **Test:** `TestDeposedLeaderLacksEntryWithoutConflict` in `internal/store/consensus`.
- **Cost:** a real conflict that the lineage does not show is found by the next leader.
