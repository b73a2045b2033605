# After a commit that timed out, the next one did not leave a silent cache

- **Found by:** the script of `failed-commit-disables-python-failover.md`, with the source paused instead of killed.
- **How it showed:** the next Python commit spent its 5 s on a paused cache, beside two healthy ones. Nothing was lost. The TypeScript client had the same rule.
- **Cause:** since 96db32d, the longest attempt of a failed commit extended the next attempt, as a slow link needs, and the client had one attempt at a time.
- **Fix:** that of python-commit-fails-on-newly-slow-link.md, which keeps no duration between commits. The script now commits on another cache after 2.8 s.
- **Test:** `test_unanswered_commit_ends_after_its_attempts`, and its TypeScript twin.
- **Cost:** see that entry.
