# A token that was revoked without the source could add a credential when the source returned

- **Found by:** an independent test of the fixes (model-labelled), as a lead.
- **How it showed:** the token's change reached the returning leader before any node's watch did, and its new admin credential stayed.
- **Cause:** a member learned of pending revocations only from its watchers, which retry for up to 1 s.
- **Fix:** after a start, a pause or an outage, a member asks up to 16 other nodes before it takes a change from a token. A member that reaches no node with the revocation still accepts the token, and the command has named it.
  The leader now [asks at each change](revoked-token-adds-credential-after-partition.md).
- **Test:** `TestTokenThatWasRevokedWithoutTheSourceAddsNoCredentialAtItsReturn`.
- **Cost:** such a change waits up to 2 s if one of those nodes is silent.
