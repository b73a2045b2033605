# A change of credentials after a restore made a revoked token valid

- **Found by:** a review (model-labelled). It was shown in a unit test, and not on a cluster.
- **How it showed:** a node that had confirmed a revocation adopted a later list that held the token.
- **Cause:** a restored database has the list from before the revocation. A change before the source has taken the newer list back from a node gets a higher version.
- **Fix:** the settings keep the hashes of the last 256 revoked tokens. A node removes those from any list that it adopts, and raises the version, so the source takes the result back.
- **Test:** `TestRevokedTokenDoesNotReturnWithALaterList`.
- **Cost:** an optional field in the settings. A revocation by an earlier release has no hash.
