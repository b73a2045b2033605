# A Python client kept returning to the paused cache that it had left

- **Found by:** an independent test (model-labelled), area leads.
- **How it showed:** with one of two caches paused, 6 to 14 commits ended in 18 s, instead of about 550.
- **Cause:** since 96db32d, a commit could succeed with its connection's clock sample, and left `commit_sample` empty. Each commit then selected a random cache.
- **Fix:** the sample that a connection uses becomes `commit_sample`. In the script, 1 of 440 commits then waited.
- **Test:** `test_commits_stay_on_a_cache_whose_connection_has_a_sample`.
- **Cost:** none measured.
