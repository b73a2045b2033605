# A cut-off cache answers under a budget that has been replaced

- **Found by:** an independent test (model-labelled), area history. A review found the local cache, and the node that cannot parse a configuration.
- **How it showed:** 20 s after a write, under a stored budget of 2 s, the isolated cache answered fresh. `config apply` had named it and exited with 1. A Go local cache used the old budget after the command had succeeded.
- **Cause:** the cache has not received the change. The command did not wait for the lease of local caches.
- **Fix:** the command sends the stored settings to each unconfirmed node. One whose own allow more, in limits, definitions or credentials, serves no client until the cluster has brought it up to date, also after a restart. It does not adopt them: the sender's token may be revoked, and the source takes newer parts back from any node. A node that cannot parse the configuration does the same, so a member no longer grants its share of an old `max_rate`. The command outlasts the lease. Confirmed caches and Go local caches pass no answer of an old budget on.
- **What remains:** a node that neither the cluster nor the command reaches, and a command that is killed before its timeout.
  In execution A, every other node stops at time t. In execution B, the cache is cut off at t, and a budget goes from 10 min to 2 s. The cache gets the same bytes at the same times in both. In A it must answer fresh at t + 20 s, so it does in B. A lease shorter than the budget would end that, and with it all service in a source outage.
  Activating in two phases changes no answer of that cache. It would only keep every other cache on the old budget, or on a revoked token, for as long as one node is dead, so that more answers are older than the operator asked for. The exit code already says whether the budget holds everywhere.
- **Later:** [the settings fence](../settings-fence.md) ends that remainder with the old limits, and the command reports when.
- **Test:** `TestCutOffCacheIsSuspendedByATighterBudget`, `TestNoticeOfSettingsThatWereNeverStoredHasNoLastingEffect`, `TestCutOffNodesRefuseARevokedToken`, `TestLocalCacheHasNoOldBudgetOnceConfigApplyHasSucceeded`, `TestStoreKeepsNewerParts` and `TestConfirmedSettingsHold`.
- **Cost:** a suspended cache refuses every path and credential, not only the changed one. `config apply` takes 2.2 s longer.

## Review

Model-labelled, by a model that did not write the text above. The argument holds. It also covers an application that keeps a value for its TTL: the reply precedes the change, so it equals one in an execution without a change, and nothing reaches the application afterwards.
That read was within its budget when it returned, which is all that P2 states.
