# An old disk gave a revoked token its admin access

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** a cut-off head that restarted on an old copy of its disk gave `export --allow-stale` its rows. After a first fix, it still gave the token its profiles, a restart and `declare-lost`.
- **Cause:** the node trusted the credentials of its own file.
- **Fix:** a node that awaits its settings gives a token admin access only if volatile evidence shows that its file is not old.
- **Status and metrics:** see [the remainder](old-disk-accepts-revoked-token-remainder.md).
- **Test:** `TestOldDiskExportsNothingToARevokedToken`.
- **Cost:** after a reboot with the source down, an export, a restart and `declare-lost` need `--identity-dir`.
