# One member with shifted commit indexes replaced the intact majority

- **Found by:** an independent test (model-labelled) of the upgrade from a95a575.
- **How it showed:** a full disk had shifted the commit indexes of one member under a95a575. It led after the upgrade, both intact members set their history aside, and an acknowledged write was in no running store.
- **Cause:** in a conflict, a leader outranked its followers. A member that a subscriber had stopped also gave way to any that none had.
- **Fix:** all members stop and wait for `one history` ([old-sole-leader-overwrites-majority](old-sole-leader-overwrites-majority.md)). Once the operator has emptied a minority, they recover into a new epoch, which [now needs `declare-lost`](second-old-copy-resets-later-head.md).
  A stopped member gives way only to one that had waited with its own history.
- **Test:** `TestCopyOfAnotherHistoryStopsWorkingQuorum` and `TestStoppedMajorityDoesNotGiveWayToAbsentMember` in `internal/store/consensus`.
- **Cost:** the source is down until the operator acts. If a subscriber has stopped the members first, it also needs `declare-lost`.
