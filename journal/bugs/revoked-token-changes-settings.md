# A token that was revoked without the source could change the settings (narrowed)

- **Found by:** a model's review of the known issues.
- **Cause:** the leader asked every node for revocations, and took a missing answer for none. If it returned alone, the token could change the configuration, the topology and other credentials.
- **Fix:** a token's change needs answers from half of the serving nodes outside the source. That half intersects any larger half that a revocation has reached. A retry after a concurrent change relies on its first count.
- **Options:** all nodes would let one dead cache stop every token. A strict majority would do so after the loss of one of two equal regions.
  The first version also refused a token's revocation of another, and `TestCutOffNodesRefuseARevokedToken` failed. A leaked token must be revocable in any outage, so that is exempt.
- **Test:** `TestLeaderThatReachesNoOtherNodeAcceptsOnlyTheIdentity`.
- **Cost:** while over half of those nodes are down, a change needs `--identity-dir`.
- **What remains:** a revocation that has reached at most half of them. The command exits with 1, and lists the others. The token can also still revoke other credentials. The script `guards/revoked-token-changes-settings-remainder` shows the first.
