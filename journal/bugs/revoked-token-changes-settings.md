# A token that was revoked without the source could change the settings (narrowed)

- **Found by:** a model's review of the known issues.
- **Cause:** the leader asked every node for revocations, and took a missing answer for none. If it returned alone, the token could change the configuration, the topology and other credentials.
- **Fix:** a token's change needs answers from half of the serving nodes outside the source. That half intersects any larger half that a revocation has reached. A retry after a concurrent change relies on its first count.
- **Options:** all nodes would let one dead cache stop every token. A strict majority would do so after the loss of one of two equal regions.
  The first version also refused a token's revocation of another, and `TestCutOffNodesRefuseARevokedToken` failed. A leaked token must be revocable in any outage, so that is exempt.
- **Test:** `TestLeaderThatReachesNoOtherNodeAcceptsOnlyTheIdentity`.
- **Cost:** while over half of those nodes are down, a change needs `--identity-dir`.
- **What remains:** a revocation that has reached at most half of them. The command exits with 1, and lists the others. The token can also still revoke other credentials. The script `guards/revoked-token-changes-settings-remainder` shows the first.

## The remainder

- **Attempt:** an answer from every node. The script's change was then not stored within 60 s. But one silent node stopped every token's change, and `TestRevocationSuspendsANodeThatLacksTheCallersToken` failed. It was reverted.
- **Two executions:** the source and the replica restart while the only cache is down, and an admin token sends a change. In A, nobody has revoked it. In B, the cache alone saved its revocation before it stopped.
  No running node has received a different byte, and their disks are equal. The manual requires the change in A, because half of the nodes answer.
- **Other thresholds** only move the pair: a leader that tolerates k silent nodes accepts a token whose revocation is on those k. Asking all nodes only after an outage of the source does not help, because a cut-off cache takes a revocation beside a running leader too.
- **Revoking other credentials** has the same pair, and there A is the revocation of a leaked token during an outage.
- **Not built:** reverting the change once the revocation arrives. Reads have been answered under it by then.
- The revocation in B is not confirmed: its command exits with 1.

## Review

Model-labelled, by a model that did not write the text above. The two executions are equal at every running node, and `checkAnswerCount` has the stated threshold.
The duty to answer in A is weaker than claimed: only the manual's line from this fix states it, and `--identity-dir` would remain. So the case rests on the attempt, which failed, and not on an impossibility.
The only safe rule is an answer from every node, because the revocation is stored on any one. B breaks no promise, because a revocation holds on the nodes that have confirmed it.
