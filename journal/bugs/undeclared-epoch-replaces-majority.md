# A second old copy on the first member replaced the majority's history

- **Found by:** a review (model-labelled) of [stopped-old-first-member-starts-epoch](stopped-old-first-member-starts-epoch.md).
- **How it showed:** with the other two members paused, the first led on a copy from before the growth until a head stopped it for `a newer data directory`. With the head down, it got a newer copy that also predated the growth.
  When the others resumed, they set their history aside, and 20 of 20 saved prices read fresh with their previous values. Nobody had declared a loss.
- **Refuted:** a kill between `SaveBranch` and the marker has no such effect. The next process starts on its evidence, with no recovery and so no epoch, and gives way to the majority.
- **Cause:** the recovery after a branch starts an epoch only to reset the subscribers, but `decideConflict` took every later epoch for an accepted loss.
- **Fix:** the terms of an epoch that a sole voter starts without a declaration have `undeclaredEpochBit`. If that voter predates the other member's growth, or both histories have several voters, the ranks alone are a conflict, and both stop for `one history`.
  Neither can give way: the growth can also have happened on the branch that the operator has replaced.
  That epoch [now also needs a declaration](second-old-copy-resets-later-head.md). The bit stays, because that declaration names only the branch.
- **Test:** `TestUndeclaredEpochOfFirstMemberDoesNotReplaceMajority` and `TestGrownBranchAndMajorityBothStop` in `internal/store/consensus`.
- **Cost:** the source is down until the operator empties one side and accepts the loss of its writes. A source that has shrunk to one voter, started such an epoch and grown again also stops for a disk from before it shrank.
