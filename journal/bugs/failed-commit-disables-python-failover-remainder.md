# After a commit that timed out, the next one does not leave a silent cache (open)

- **Found by:** the script of `failed-commit-disables-python-failover.md`, with the source paused instead of killed.
- **How it shows:** the next Python commit spends its 5 s on a paused cache, beside two healthy ones. Nothing is lost. The TypeScript client has the same rule.
- **Cause:** since 96db32d, the longest attempt of a failed commit extends the next attempt, as a slow link needs. The client does not tell a slow source from a slow link, and the value never expires.
- **Candidate fix:** let the value expire, or start an attempt on a second cache while the first is open.
