# A `declare-lost` gave up the history of members that it did not know

- **Found by:** a review (model-labelled) of [the previous fix](declared-epoch-of-two-replaces-majority.md).
- **How it showed:** two members of five ran on copies from before the growth, and the operator accepted a loss that their evidence showed. The status did not name the other three.
  Those then set their history aside, and 20 of 20 acknowledged prices read fresh with their previous values.
- **Cause:** an epoch did not say whose loss had been accepted, so every member of an earlier one gave way.
- **Fix:** `declarationRecord` names the known members that were absent or no voters. It travels in every history tip, and is stored in `raft.declarations`.
  A member that it omits, that is no voter of the later epoch, and whose membership is no ancestor of that epoch's, keeps its history. Both sides stop for `one history`.
  The ancestors are compared by hash, because the declaring side can have changed its own membership as often.
- **Rejected:** a further bit of the term. It cannot name a member, so one that was declared lost in an earlier epoch would stop a working source.
- **Tests:** `TestDeclarationKeepsHistoryOfUnknownMembers` and `TestOperatorChoosesHistoryAfterDeclaration` in `internal/store/consensus` fail without the rule.
  `TestDeclaredLaterMembersDoNotStopTheSource` fails if the rule ignores the names. The models do not cover this: they have no partition that hides a growth, and do not call `decideConflict`.
- **Cost:** the return of an unknown member, also of a single learner, stops the source until the operator empties one side. One new file, and optional fields in the history tip and the membership; no version changes.
- **Limits:** by the code, an unknown member still gives way if an earlier release has started the epoch. It also gives way [if its name has been used again](reused-names-replace-unknown-members.md).
