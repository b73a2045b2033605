# A cache that started empty during a restore acknowledged deletes

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** for a fraction of a second the cache acknowledged `DEL`, and the restore then wrote those keys.
- **Cause:** only a cache's copy of the settings refused commits, and this cache had none yet.
- **Fix:** while `_system:restore_run` exists, the state machine refuses every transaction but that run's and those of system rows. A cache also refuses commits until it has confirmed its settings, because its own files can list an outdated table.
- **Test:** `TestOnlyTheCurrentRunCommitsDuringRestore` in `internal/role/source/embedded`, and `TestCacheWithoutConfirmedSettingsCommitsNothing` in `internal/write`.
- **Cost:** a starting cache answers writes with `UNAVAILABLE` for as long as it refuses reads.
