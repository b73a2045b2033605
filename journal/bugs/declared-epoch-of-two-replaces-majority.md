# After a `declare-lost`, two members from before a growth replaced the majority of five

- **Found by:** an independent test (model-labelled) of [the previous fix](second-old-copy-resets-later-head.md), area operator's tools.
- **How it showed:** with three members paused, the first two stopped on copies from before the growth, got newer such copies, and the operator accepted the loss of their branch.
  The other three then set their history aside, and 20 of 20 acknowledged prices read fresh with their previous values.
- **Cause:** only a sole voter marked an epoch that was started for a branch alone, so `decideConflict` gave way to it.
- **Fix:** several voters set `undeclaredQuorumEpochBit`. A member that has committed or leads in such an epoch conflicts with one of an earlier epoch whose later membership has another voter. Both stop for `one history`.
  `undeclaredEpochBit` could not be used: its rule for two grown histories would match every member that has not yet adopted the term.
- **Test:** `TestUndeclaredEpochOfTwoMembersDoesNotReplaceMajority` in `internal/store/consensus`.
- **Cost:** the source is down until the operator empties one side. That also applies if the growth happened on the branch that was given up, and one of its members returns.
- **Remainder:** a declaration that covers any other loss sets neither bit, and has [its own fix](declared-epoch-of-two-replaces-majority-remainder.md).
