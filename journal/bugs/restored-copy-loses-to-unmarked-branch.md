# A restored copy was set aside for a branch that no member had stopped on

- **Found by:** an independent test (model-labelled) of [newer-copy-on-one-member-splits-state](newer-copy-on-one-member-splits-state.md), which caused it.
- **How it showed:** the restored member moved its copy to `lost-history`, and after `declare-lost` 20 of 20 restored prices read fresh with their previous value.
- **Cause:** only a stop on a branch counted against a history. Otherwise the trusted member, or the longer log, won.
- **Fix:** a member that has waited for a newer data directory counts as refuted too. Without a later epoch, a refutation or a leader, no member sets anything aside, and every recovery waits for `one history`.
- **Test:** `TestNewerCopyIsNotSetAsideForUnmarkedBranch` in `internal/store/consensus`.
- **Cost:** in that wait, the operator empties the directories of the other history.
