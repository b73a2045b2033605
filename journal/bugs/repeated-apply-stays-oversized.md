# `config apply` kept refusing a view that had come to fit

- **Found by:** a model tester.
- **How it showed:** after the data had shrunk, 7 of 7 repetitions at intervals of 10 s failed with `builder.max_memory leaves no room`.
- **Cause:** each poll renewed the lease of the placeholder that says "oversized", so the builder never tried again.
- **Fix:** a builder reports that once, and drops the placeholder. The command remembers the report, so `--force` does not wait for the repeated builds.
- **Tests:** `TestOversizedViewIsBuiltAgainForTheNextCommand`, `TestForcedPreparationEndsWhenBuildersRepeatAnOversizedView`. The view of the original script now fits at the first attempt.
- **Cost:** under `--force`, a builder repeats the build in vain while the command waits for another builder.
