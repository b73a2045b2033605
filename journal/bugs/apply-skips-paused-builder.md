# `config apply` stored a changed view that was not built, if its builders missed one poll

- **Found by:** two model testers, one of them as `builder-pause-ends-view-preparation`.
- **How it showed:** the builders were paused for 6 to 9 s during the build. The command exited with 0, and the view was refused for the rest of its backfill.
- **Cause:** a failed call became an empty report, which meant "finished". So did the report of a restarted builder whose present view had no age yet, and a topology without builders.
- **Fix:** without `--force`, each slot needs an active builder that reports in the last poll. The command names the silent ones, and fails after its timeout.
  A builder reports a view without an age as building, and refuses the call while it lacks the cluster's settings.
- **Tests:** `TestPreparationNeedsAReportForEachSlot`, `TestRestartedBuilderReportsAnUnbuiltViewAsBuilding`.
- **Cost:** a change of a built view needs `--force` while every builder of a shard is down.
