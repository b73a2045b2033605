# After an interrupted start, `cluster up` reverted a later change

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** a start with changed flags ended after a planned node had saved the forced topology, and before the joined leader had it. The next start reverted a drain that the leader had stored since.
- **Cause:** the forced version on that disk outranked the members' answer.
- **Fix:** another topology between the base version and the forced one shows that the source has not stored the forced one. The flags are applied to that answer again, at a higher version than both.
- **Test:** `TestChangeOfTheSourceSupersedesAnInterruptedStart` in `internal/control/localcluster`.
- **Cost:** none.
