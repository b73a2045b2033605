# After a failed commit, the next one never left a silent cache

- **Found by:** an independent test (model-labelled), area leads.
- **How it showed:** after one commit had failed in a source outage, the next spent its 5 s on a paused cache, beside two healthy ones.
- **Cause:** since 96db32d, a failed commit of the Python or TypeScript client added its whole duration to the lifetime of the next attempt.
- **Fix:** it adds only its longest attempt. The script then committed after 4.9 s, which leaves almost no margin.
- **What remained:** `failed-commit-disables-python-failover-remainder.md`.
- **Test:** `test_commit_after_prompt_failures_repeats_a_silent_attempt`, and its TypeScript twin.
- **Cost:** none measured.
