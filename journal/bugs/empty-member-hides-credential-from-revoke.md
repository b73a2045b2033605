# A member with an empty disk hid a credential from `credential revoke`

- **Found by:** an independent test of the fixes (model-labelled), area operator's tools.
- **How it showed:** with the source down, the command said that no credential has the name, and the caches went on serving the token. `status` with a token called that member down.
- **Cause:** commands took the settings of the first node, here those of its files, and compared them only with the members'. `status` took the refusal of an unverified token for silence.
- **Fix:** commands ask every node if they have found only files, and `credential revoke` does so for a name that it does not find. `status` shows such a node as waiting.
- **Test:** `TestMemberWithAnEmptyDiskHidesNoCredential`.
- **Cost:** a misspelled name takes up to 2 s longer if a node is silent.
