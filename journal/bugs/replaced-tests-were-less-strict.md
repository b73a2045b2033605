# Tests that fixes had replaced or loosened

Independent tests (model-labelled) judged the replacement tests of three commits less strict. A model that wrote none of them compared each with its history.

| commit | what the replacement had lost | now |
| --- | --- | --- |
| a1f801b | Every stalled connection revealed its close to a probe, so nothing tested a half-close. That hid half-close-behind-backlog-overwrites.md. | `TestStalledWriteBeforeBacklogCountsAsAbandoned` is back for the link, `TestProbeAfterLongPauseNeedsEndOfBacklog` covers the cache's pause, and `TestLateWriteOfStalledPipelineIsWithdrawn` has both connections. A half-close in a stall of the log, behind a gateway or in a failover is [open](half-close-behind-backlog-overwrites-remainder.md). |
| a1f801b | Three tests delayed the confirmation for longer than the write, in place of both by 200 or 300 ms. | `TestUnmeasuredDelayOrdersConfirmedWriteFirst` has the original delays. The abandoned write is now ordered first, where it was dropped. |
| 5ef0a4e | A simulation that stores the saved watermark directly replaced two scripts that restart a cache. | Both scripts run again, in `TestRestartedCacheDistrustsFrozenUpstreams` and `TestRestartedCacheDistrustsFrozenBuilder`. They fail on the commit before. |
| 6fc20f3 | A test that sets the measured latencies replaced a script with 900 clients on a slow link. | The script runs again, in `TestDistantHolderRefusesNoSequentialClient`. `TestDistantCacheRefusesNoSequentialReader` has as many readers on a Go client. Without the fix, 4,278 of its 9,000 reads get `overloaded`. |

The open connection of `TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen` stands for one whose backlog drains. After a stall of the link, one whose backlog stays is refused like a half-closed one.

Four commit tests had been loosened for the costs of fixes. None excuses a broken promise now.

| test | judgement |
| --- | --- |
| `TestRetryWaitsForHeldAttempt` | It requires the original order again, with the original unmeasured delay as well as a measured one. |
| `TestBulkCommitsWaitInClientAndOthersDoNot` | It has its original cold client, counts and limits again. Only the commits' replies are delayed, not the clock query that now precedes them. |
| `TestHotKeysCommitThroughEveryCache` | Every write must commit, as before, also on an unmeasured link. Writers on near caches may take 220 ms in place of 20 ms. That is the documented wait for the most distant cache, without which a confirmed write overwrote a later one. |
| `TestReturnedCommitCannotOverwriteNextOne` | The later write must survive in all six cases. A commit without a reply may take its timeout of 5 s in place of 2 s, as documented. Two cases with a timeout of 2 s keep the original delays and bound. |

The two Python and two TypeScript tests that 10cbdbd changed all fail with the clients of the commit before it.

An independent test (model-labelled) checked these judgements, and compared these further tests with their predecessors by reading.

| test | judgement |
| --- | --- |
| `TestFullDiskRestartsSnapshot`, removed | `TestFullDiskRestartsSnapshotPastMemoryLimit` has the same assertions. |
| `TestCheckpointOfRelease0b00a3fOpens`, removed | Its successor is as strict, except that the old rows are now replaced on purpose. |
| `TestPatchWithoutTheTokenIsIgnored` and `TestDuplicateOutputKeyIsCountedAndLowestInputKeyWins`, removed | Their successors are stricter. |
| `TestConfirmedSettingsHold` | It is as strict. |
| `TestOldFirstMemberStartsNoEpochAlone` | One run showed the bug in 5 of 7 tries, so the test now has three. |
| `TestMigrations` | It is looser than the original, which allowed no refusal. It counts a WAL sender's wait for a processor as PostgreSQL's lag, also if freshpath has caused that. |
