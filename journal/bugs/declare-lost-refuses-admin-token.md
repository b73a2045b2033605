# Empty members refused `declare-lost` without naming the way out

- **Found by:** an independent test of the fixes (model-labelled), area operator.
- **How it showed:** after two of three members had lost their disks, the command got 403 "credential=admin has no admin access" from both.
- **Cause:** an empty member cannot know whether a token has been revoked, so it gives none admin access. Neither its error nor the documents named `--identity-dir`.
- **Fix:** the refusal stays, because a revoked token must not accept a loss of data. It now names `--identity-dir`, also for a token that the member does not know, and the command fails if any member gives it.
- **Test:** `TestDeclareLostNamesTheIdentityForMembersWithoutSettings`.
- **Cost:** none.
