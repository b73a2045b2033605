# A snapshot read returns a row that a reload has replaced

- **Found by:** an independent test (model-labelled): random `TRUNCATE` and DDL with `FMGET ... SNAPSHOT`, beside short pauses of nodes.
- **Promise:** C4 and C20. The answer is fresh, and has the value from before a migration at an as-of after it.
- **Trigger:** DDL outdates a table just before the cleanup of its last reload ends, and both happen between the two rounds of a read of several tables or caches.
- **Repeats:** 5 of 5 runs of a script that was not kept, and none of 2 controls. 681ca51c has it too.
- **Cause:** `rewindAnswers` (internal/role/cache/table_read.go) takes the stored row of an earlier index from the window, and resolves it with the newest status.
  For a current table, the status's index forbids that. For an outdated one, that index is the start of its last valid interval, although the status keeps changing.
  The end of the cleanup resets `SwitchIndex`, so a staged row resolves to its previous value. The end of a further load likewise removes `AddedFields`, which was not run.
- **Fix:** rewind no row of an outdated table. A key that has changed since is then refused, as in a first round.
- **Test:** `TestPinnedReadOfOutdatedTableReturnsNoReplacedValue`.
