// Package postgres is a source.Database in front of PostgreSQL. Every source node is a Connector with
// its own replication slot and its own copy of the mapped rows, from which it serves streams and
// escalations. docs/build/postgresql.md describes its operation.
//
// A commit index is the end LSN of the commit record plus an offset that the database stores. Each
// snapshot raises the offset, so its index exceeds all that were published before.
// Only one connector takes a snapshot, and the others copy it, so versions agree too.
//
// Each base table has a record: a system row with its shape and the token of its current load. A heartbeat that
// finds DDL commits a new record (reconcile.go). A loader then emits the rows that differ as patches (table_load.go).
// They are staged beside the previous rows, which the table's status row keeps readable at their last true as-of
// (status_row.go), until one commit switches them all. Records and patches travel in the WAL.
//
// Invariants, each with the test that checks it:
//
//   - A change or a watermark is published only after a later commit of the same server was
//     acknowledged, which needs its synchronous standbys (TestNothingIsPublishedWithoutQuorum).
//   - Nothing is published once a host or a peer has reported a later timeline, or after the server has lost its
//     quorum (TestPromotionStopsTheDeposedPrimary, TestClearedQuorumNeedsAcceptance), also after a restart (TestRestartKeepsRefusingTheDeposedPrimary).
//   - A watermark's moment is read before its heartbeat is sent (TestFaults).
//   - A stream resumes only if it repeats the last applied commit, and contains those of the other
//     connectors (TestRestoredDatabaseIsDetected, TestLaggingConnectorDetectsDivergence).
//   - A new session needs the answer of a connector that has stayed connected, or the last commit of every
//     connector, or a new snapshot (TestLaggingConnectorDetectsDivergence, TestMemoryRollbackIsDetected,
//     TestPromotionOfTheWrongStandbyIsDetected).
//   - get_floor returns only a floor that a connector has confirmed, and none to a transaction that writes
//     (TestFloorNeedsAConfirmation, TestFloorAfterMemoryRollbackExceedsLostCommits, TestFloorIsRefusedBeforeTheCommit).
//   - No value depends on a startup parameter (TestValuesAreExactWithoutStartupParameters).
//   - A row filter that no inspection has seen reloads its table (TestRevertedPartitionFilterHidesNoChange).
//   - A written partition that no inspection has seen outdates its table (TestShortLivedPartitionOutdatesItsTable).
//     So does one that was only attached and detached (TestBrieflyAttachedTableOutdatesItsParent).
//   - The functions of a table's owner get no further privilege (TestIndexFunctionHasOnlyItsOwnersPrivileges).
//   - Two snapshots have different lineages, and a node of another history causes a new one or a refusal
//     (TestEachSnapshotHasItsOwnLineage, TestSnapshotAfterRestoreExceedsTheIndexesOfOtherNodes, TestLateNodeOfAnotherHistoryNeedsAcceptance).
//   - At a floor taken after DDL, a table is refused or has the new shape (TestFloorAfterDDLIsNotAnsweredInTheOldShape).
//   - A table that is not refused equals SQL, and all connectors publish the same changes of rows
//     (TestRandomStatementsMatchSQL, TestReloadIsConsistentUnderWrites).
//   - An outdated table has the rows of its last valid index, and a transaction of any size appears at one index
//     (TestRandomStatementsMatchSQL, TestLargeTransactionAppearsAtOneIndex).
//   - An added column and a removed partition load nothing (TestAddedColumnNeedsNoLoad,
//     TestRemovedPartitionDeletesOnlyItsKeys). A new one loads only itself (TestNewPartitionWithRowsIsLoadedAlone).
//   - Rows count only between two inspections that show the same table (TestReloadKeepsValuesOfAddedColumn,
//     TestSnapshotKeepsValuesOfAddedColumn, TestLoadOfDetachedPartitionLeavesNoRow).
//   - The stream's connection runs no SQL on a mapped table (TestMigrationDuringSnapshotLeavesTheStreamIntact).
//   - A load's locks are bounded in number and in time (TestLoadsStayWithinTheLockTable,
//     TestStatementOfLoadIsBoundedInBytes, TestPausedSnapshotReleasesItsLocks).
//   - DDL refuses only its table, and a bad row only its key (TestSchemaChangesReloadOnlyTheirTable,
//     TestRowAboveTheLimitRefusesOnlyItsKey).
//   - A change of a rolled-back savepoint is never published (TestSpilledSavepointIsRolledBack).
//   - A role without a write privilege changes no row (TestForgedPatchIsIgnored, TestFunctionsOnTheSearchPathAreNotCalled).
//   - No change is published before its transaction is visible (TestChangeInDDLTransactionWaitsUntilTheDDLIsVisible).
//   - Connectors agree on every version, also after one has lost its disk or its slot
//     (TestConnectorsAgreeOnVersions).
//   - No read reaches PostgreSQL (TestConnectorServesDuringOutage).
package postgres
