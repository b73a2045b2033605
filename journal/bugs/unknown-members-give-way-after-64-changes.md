# Members that a declaration did not know gave way after 64 membership changes

- **Found by:** a review (model-labelled) of [the previous fix](declared-epoch-of-two-replaces-majority-remainder.md), which listed it as a limit.
- **How it showed:** two members on copies from before a growth to five accepted a loss, and then added and removed 19 members, which is 76 changes. The other three returned, and moved their acknowledged writes to `lost-history`.
  After 3 such members, the source stopped for `one history`. It now does so after 19 too.
- **Cause:** a membership kept the hashes of 64 ancestors, and any older membership counted as an ancestor.
- **Fix:** it keeps all hashes. A member sends them only once its source has started an epoch, because only those of the later epoch are compared.
- **Rejected:** to count an older membership as foreign. A member that was removed long ago, or a learner that replays the log, would stop a working source.
- **Test:** the cases with 100 changes of `TestDeclarationKeepsHistoryOfUnknownMembers` in `internal/store/consensus` fail without the fix.
- **Cost:** each replacement of a member adds up to 44 bytes to every later membership entry, and after an epoch to every history tip. No version changes.
