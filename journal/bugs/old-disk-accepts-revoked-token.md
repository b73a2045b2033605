# An old disk gave a revoked token its admin access

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** a cut-off head that restarted on an old copy of its disk gave `export --allow-stale` its rows. After a first fix, it still gave the token its profiles, a restart and `declare-lost`.
- **Cause:** the node trusted the credentials of its own file.
- **Fix:** a node that awaits its settings gives a token admin access only if volatile evidence shows that its file is not old.
- **What remains:** the token reads that node's status, metrics and configuration. After a reboot, a node with an old disk has the state of one whose disk is current and whose cluster never revoked the token, and that one must show an operator why it waits. Without a reboot the evidence tells them apart, but the same holds for a member that has lost its disk.
- **Test:** `TestOldDiskExportsNothingToARevokedToken`.
- **Cost:** after a reboot with the source down, an export, a restart and `declare-lost` need `--identity-dir`.
