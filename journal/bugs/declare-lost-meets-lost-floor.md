# The older rows met the floor of a commit that declare-lost had given up

- **Found by:** a model's review of the restore's gap.
- **How it showed:** after the declaration, `FGET KEY AFTER` a lost commit was `fresh` with the row from before it. A watch continued with that row.
- **Cause:** an epoch starts above every lost index, and no cache knew the index at which the surviving history ends.
- **Fix:** each epoch stores its gap in a private row, and the leader copies the gaps to the settings. A cache, and the source for an escalated read, refuse a floor in a gap as `invalid_floor`. So does a watch whose last watermark is in one.
  Settings arrive beside the stream, so a node whose lineage starts at an unlisted epoch refuses all earlier floors as `unavailable`. A read that has waited is checked again.
  A Redis connection is closed after the refusal, so that a pool recovers. The clients' watches report the code even after another refusal. A Go replica is no session: it loads again, and [meets no floor that may be lost](local-answers-meet-lost-floor.md). A backup carries the gaps.
- **Rejected on paper:** the gap in the lineage, which changes the stream and three stored formats. Refusing every floor below the epoch, which ends sessions that have lost nothing.
  A new `ConfigVersion`, which would replace a lost configuration that a cache has yet to bring back. The gaps spread as a new digest of the same versions instead, in up to 300 ms a hop.
- **A regression of the fix,** found by an independent test (model-labelled): a cache judged the floors after it had raised them to the floor of a restore.
  So a restored cluster refused every read until the settings listed the epoch: for 0.9 s after `declare-lost`, and for 0.3 s at a finalization. After a repeated restore, that also hid a lost floor.
  The cache now judges the caller's floors first (`TestEpochJudgesTheFloorThatTheCallerSent`).
- **A second regression,** suspected in a model's reading and shown by `TestLostEpochInvalidatesOnlyTheCallersFloor`: a second epoch can lose the start of the first, to which a lagging cache raises every floor.
  A read that waited or escalated then got `invalid_floor`, which ends a session, although it had no floor. An item now records that its floor was raised, and such a refusal becomes `unavailable`.
- **Tests:** `TestDeclareLostRefusesOnlyLostFloors`, `TestReplicaWithTheNewEpochMeetsNoLostFloor`, `TestFloorBeforeAnEpochNeedsItsGap`, and one of each of the Python and TypeScript watches.
- **Cost:** a few comparisons for each batch, and one for each key after an epoch. It needs cluster version 5. Floors from before an epoch are refused until the settings arrive. The leader reads one more row every 100 ms.
- **What remains:** an old copy that has been served repeats lost indexes, which no gap can tell apart. An epoch that 681ca51c has started has no gap. A floor that [a caller has raised](restore-meets-floor-of-lost-commit.md) since hides the lost one.

## Review

Model-labelled, by a model that did not write the text above. The remainder holds. 681ca51c stores no index at which the surviving history ended, so a kept and a lost floor are equal inputs, as they are when an old copy has repeated the index.
Only a refusal of every earlier floor would cover them. Before cluster version 5 the gap is stored, but the version keeps it from the settings.
