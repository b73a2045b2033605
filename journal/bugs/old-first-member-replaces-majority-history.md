# One member on an old disk made the healthy majority discard its history

- **Found by:** an independent test (model-labelled) of durability. The fix of [newer-copy-on-one-member-splits-state](newer-copy-on-one-member-splits-state.md) caused the discarding.
- **How it showed:** the first member of a grown source led alone on an old disk, and its cache then reached the other two. They stopped, set their history aside, and joined it. 20 of 20 saved prices read fresh with their previous value.
- **Cause:** a stop on a branch ranked before the membership, although the node that caused the stop was itself on the branch.
- **Fix:** within one epoch, a sole voter never replaces a history with several voters and a later membership. If those members have stopped, it stops too, and all wait for `one history`.
- **Test:** `TestFirstMemberDoesNotReplaceHistoryOfStoppedMajority` in `internal/store/consensus`.
- **Cost:** the source takes no write until the operator empties the first member's directory and accepts the loss.
