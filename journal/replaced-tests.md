# Tests that were removed or loosened since cd0fa5f

43 test functions of cd0fa5f no longer exist, and most were matched to a successor by name alone. This model-labelled review compared their assertions.

## The checks of views

Nine tests said which views `postgres check` refuses. Their 452 conditions were evaluated on the same rows by cd0fa5f and, migrated, by this version.

| cd0fa5f | same rows | other rows | refused now |
| --- | --- | --- | --- |
| accepted | 189 | 5: four now equal SQL, and one is `string(null)` | 47, each with its repair: a literal or a default of another type, `citext`, a joined key with several spellings, a constant that no key has |
| refused | 42 | 58 | 111 |

The comparison, and the assertions ported to `test/views/migration_test.go`, found four bugs. All are fixed.

| migrated view | cd0fa5f | before the fix | now |
| --- | --- | --- | --- |
| `child:<id>` joins `parent:<id>`, and `<id>` spans a `citext` or an unscaled `numeric` | refused | **Null for a row that SQL finds.** The migration silenced the mistake with `keyText()`. | refused |
| A join to `daily:<row.pair>:<id>` for `daily:store:day:id` | found | **Null.** `row.pair` was taken for the first column alone. | found |
| `store == '7'` for the text `{7}`, or `day == '2027-03-01'` for `<day>-<id>` | refused | False for every row. | refused |
| `minute == '30'` in `shift:<hour>:<minute>:<id>` for `shift:<start>-utc:<day>:<id>` | right | Refused, because `minute` had the type of `day`. | right |

The third rule covers only equality with literals. `store > '5'` for `{7}` becomes `keyText(store) > '5'`, which `postgres check` prints. cd0fa5f never served such a view.

## Removed tests

Names omit `Test`. *Ported* tests are new. *Changed* cites the subject in the changelog's upgrade steps.

| test of cd0fa5f | today |
| --- | --- |
| `ComparisonOfDifferentSpellingsIsRefused`, `ComparisonOfEscapedPartsAndOtherTypesIsChecked`, `DefaultsAndUnescapedSeparatorsAreChecked`, `OrderOfEnumIsRefused`, `ColumnIsFollowedThroughExpressionsAndViews` | Changed (step 3): most such views now equal SQL. `ColumnsCompareAsInSQL`, `RandomViewsEqualSQL`, `ViewWithoutOneSafeRepairKeepsItsMistake`. Ported: `MigratedViewEqualsSQLOrIsRefused`. |
| `PatternThatOmitsLiteralsIsChecked`, `OmittedKeyTextAndSearchFunctionsAreChecked`, `SubstringOfKeyColumnComparesAsText`, `AlignPattern`, `JoinDoesNotEncodeTextThatIsAlreadyPartOfAKey` | `PatternIsAlignedWithKeysOfItsTable`. Ported: `MigratedViewEqualsSQLOrIsRefused`, which showed three of the bugs. |
| `AlignPlaceholdersKeepsEachPartOfAlignPattern` | It compared two functions, and one aligner is left. |
| `JoinThatCanMissRowsIsRefusedByName` | Ported: `MigratedJoinFindsItsRowOrIsRefused`, which showed the first bug. |
| `JoinFindsGroupOfKeyPartThatViewBelowHasSelected` | Ported under that name. |
| `JoinFindsGroupOfFieldOrSelectedKeyPart`, `JoinOnSelectedKeyPartFindsOnlyItsOwnValue`, `ValueFromFieldOrKeyPartHasOneGroup`, `JoinIsRefusedIfEscapesOfComputedTextAreUnknown` | `ValueHasOneGroupAndJoinsItInEveryEncoding`. Computed text has no escapes, so its join needs no refusal. |
| `KeyPartIsDecodedOnlyWhereItMeetsAField`, `TextIsNotJoinedAsTimestamp`, `KeyPartOfUnknownTypeIsRefusedIfOnlyItsNumberMatches` | No type is unknown now. `KeyPartsHaveTypesOfTheirColumns`, `JoinRendersKeyAsItsTableDoes`, `ExpressionsAreRewritten`, and the ported joins on `note` and `shipped`. |
| `JoinFollowsNumberThroughChangesOfItsScale` | Changed ("Editing a migrated view"): refused. `NumberWithoutFixedScaleIsJoinedThroughView` has the repair. |
| `PatternOfAnInputMatchesAllItsKeys` | `PatternIsAlignedWithKeysOfItsTable` and `PatternOfViewBelowMatchesAllItsKeys` have its two cases. |
| `NewPortsReachAJoinedLeader`, `ChangedFlagsWaitForASilentJoinedMajority`, `ChangedFlagsNeedAnAnswerFromEveryJoinedMajority`, `FailedStartRevertsNoLaterChange`, `StartKeepsAChangeThatJoinedMembersHaveCommitted` | Changed (`cluster up`): refused. `ChangedFlagsRevertNoChangeOfJoinedMembers` and `StartKeepsAChangeOfSilentJoinedMembers` keep the change, and `ChangedFlagsAreRefusedWithAJoinedNode` the version. |
| `CopyForcesNoTopologyOnTheJoinedNodesOfItsOriginal` | `CopyForcesNoTopologyOnJoinedNodes`, which also refuses a move. |
| `AbandonedStartLetsNoLaggingMemberRevertAChange` | `AbandonedStartRevertsNoLaterChange`. No member is asked, so none can lag. |
| `ResumedImportComparesLineageOrRowVersions`, `RunningImportFailsOnContradictingLineage` | `MarkerShowsTheLossOfOneTransaction` and `OverlappingChainsShowALoss`, with real rollbacks. |
| `ClusterWithPlaceholderPathRefusesClientsUntilItIsRestored` | Changed (`restore`). `NoKeyOfABackupIsEverAbsent`, and `BackupAndRestore` for a client from before the restore. |
| `ClusterStartsAfterARestoreHasOnlyStoppedCommits`, `RestoreRefusesRowThatPrecedesItsFence` | `ClusterStartsAfterARestoreHasOnlyInitializedIt`, `RestoreRefusesAnEmptyInitializedSource`, `ClientsCannotCommitFromFirstStateUntilCompletion`. |
| `WallTimeRevealsFrozenUpstreams`, `UnknownUpstreamLowersAgeWithASecondReport` | `FrozenUpstreamsGiveNoVerifiedAge` and `UnknownUpstreamLowersOnlyTheUnverifiedAge`. The inferred age is now unverified, and gives no fresh answer. |
| `FloorIsAvailableWithoutConnectors` | Changed (step 4). `FloorNeedsAConfirmation` asserts the error. |
| `RestartContinuesFromHeads` | Renamed to `RestartContinuesFromReplicas`. |
| Five in `test/knownbugs` | Each ran one script, which `FixedBugsDoNotShow` runs. |

## Loosened tests

| test | result |
| --- | --- |
| `MembershipUnderLoad` with gateways replaced no head | **Restored.** It replaces one, drops the heads under load, and continues without them. |
| A shard replica's age limit was 130 ms | **Restored** to 100 ms, at the pace of cd0fa5f. `SlotChangeRebuildsBesideOldShard` also runs at the idle pace, where watermarks are up to 120 ms apart. |
| `Migrations` and `ClusterVersionReturnsToASourceThatHasLostIt` retried a read | **Restored.** Later changes had made the retries needless: 20 and 300 runs passed on busy cores. |
| `LowPriorityComesLast` averaged 20 s | The ordinary reads are **again checked in each 5 s**. The limit of 480 low-priority keys/s was wrong for 5 s: over 100 windows with gateways, cd0fa5f has 498 ± 28 and this version 498 ± 24. |
| The admission model starts the drain itself | Right: the controller's goroutine would take a read without the model's core. `EachDeferredReadFindsADrain` is new, and tests that start. |
| No test resumed an import checkpoint of format 2 | `ImportSkipsNoRowForACheckpointOfAnEarlierFormat` is new. With real ones, that of cd0fa5f restarts the import, and format 2 is refused. |
| `RowsMatchModel` checks no order | Right: `SortRows` is gone, and a snapshot has any order. It still finds duplicates. `PagesMatchModel` checks the order that clients see. |
| The builder's tests of standby views and of recent changes have a log of 1 MiB | Right: 64 KiB held one of their 32 KiB transactions. A backfill then empties the view's tail, whose bound is the assertion. Real logs keep 16 MiB in memory. |
| Gateway traffic was checked at the tight pace | Both paces are checked. An idle outage may have 1.0 times its calm traffic, which another test holds under a quarter of the tight one: the limit of cd0fa5f. |
| `restarted-caches-refuse-reads` skips its first second | Right: no cache runs for part of it, and skipping it can only hide the expected failure. The fixed case is `RestartedCacheLoadsPartitionsFromItsDisk`, on virtual time: no transfer and no fill. |

## Data of cd0fa5f in the tests

| format | test |
| --- | --- |
| Source entries 3, settings, credentials, backup | `ReleasedDataOpens` |
| View semantics 5 | Its archive had only empty default views, which no test read. It now has a stored view with a row, which needs its migration. It is read after the upgrade and after a restore. |
| PostgreSQL checkpoints 3 | Was missing. `CheckpointsOfReleasesOpen` now has one. |
| Table records 2, the SQL schema | `RecordOfReleaseNeedsNoReload`, `CheckUpgradesTheSchemaOfRelease` |
| Tokens and cookies of the three clients | `TokenVectors`, `CookieVectors` |
