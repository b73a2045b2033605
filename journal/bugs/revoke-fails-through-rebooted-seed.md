# `credential revoke` failed through a rebooted, cut-off node

- **Found by:** an independent test of the fixes (model-labelled), area operator's tools.
- **How it showed:** with that node as `--address` and a healthy source, it said that the cluster has no credentials, and revoked nothing.
- **Cause:** since the fix of [old-disk-accepts-revoked-token](old-disk-accepts-revoked-token.md), such a node shows its settings without credentials. The command took a member's only if they were newer.
- **Fix:** it also takes a member's of the same versions.
- **Test:** `TestFetchDocumentPrefersOneWithCredentials` in `internal/control/fleet`.
- **Cost:** None.
