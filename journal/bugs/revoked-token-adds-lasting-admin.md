# A revoked token added a credential that outlasted it

- **Found by:** a model tester.
- **How it showed:** an admin token was revoked while the source was down. The source then started alone, and the token added an admin credential that stayed.
- **Cause:** the leader cannot hear of the revocation, and a credential did not record who had added it.
- **Fix:** it [records its issuers](../revoked-issuers.md), and the nodes that took the revocation revoke it too.
- **Test:** `TestRevocationWithoutTheSourceEndsWhatItsTokenAddsLater` in `internal/control/settings`.
- **Cost:** about 80 bytes of settings for each issuer of a credential.
