# `cluster up` forces no topology on joined nodes

**Problem.** With changed flags, `cluster up` writes a topology that bypasses the source. Four fixes had tried to make that safe beside joined nodes. Two cases
remained: a copy on other ports took over its original through a joined cache, which lost writes, and an interrupted start reverted a drain that joined members had committed.

| option | result |
| --- | --- |
| Record the directory's path, and refuse while the original exists (cd0fa5f) | A copy whose original is renamed or unmounted has the same files as a move. |
| Ask the joined members first, and wait for a silent majority (cd0fa5f) | After an interruption the flags count as unchanged, so nothing waits. |
| Submit the difference to the source | The nodes must first run at their earlier ports, which is `freshpath topology`. Not built. |
| **Force a topology only if the directory holds every listed node** | No other process can then commit a change or pass one on. It deletes both rules above. |

**Cost.** With a joined node, changed ports or counts are refused at once, also where cd0fa5f would have applied them correctly. The error names the earlier flags.

**On PostgreSQL.** The start that failed after `--ready-timeout` beside a stopped joined connector is now that same refusal. A copy without joined nodes still
passes its ports to its original, through the database that both use. That stays a known issue.

**Tests.** `TestCopyForcesNoTopologyOnJoinedNodes` and `TestChangedFlagsRevertNoChangeOfJoinedMembers` in `cmd/freshpath` replace the scripts, which now end at their first step.
