# A removed cache that is cut off kept its old budgets and revoked tokens

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** a cache was cut off from the cluster and removed, but not stopped. `config apply` and `credential revoke` exited with 0. It then answered an overwritten price as fresh at 9.7 s under a budget of 2 s, also to the revoked token.
- **Cause:** the commands notified only the nodes of the topology.
- **Fix:** both also send their notice to the last 256 removed nodes, and name those that it suspends. So does a revocation without the source. The cluster ID keeps it from a later node of another cluster at such an address.
  `topology remove` is unchanged, so it does not wait for a dead cache.
- **Second fix:** a new node with the name of a removed one dropped its record, so the bug returned (`reused-name-hides-removed-cache`). The record now stays unless the address is the same too.
- **What remains:** a removed node that the command cannot reach counts as stopped, and is not named. It looks the same as a machine that was switched off, for which no later command may fail. That is a case of [the unconfirmed budget](known-16-unconfirmed-budget.md).
- **Cost:** one connection attempt for each removed node, all at once. A silent address delays each of these commands by 3 s.
- **Test:** `TestRemovedCacheThatIsCutOffKeepsNoOldSettings` in `cmd/freshpath`, and `TestRemovedNodeIsKeptWhenItsNameIsReused`.
