# A fast connector yields its verification to a slow one

- **Found by:** an independent test (model-labelled), from reading [this fix](lagging-connector-blocks-current-ones.md).
- **Promise:** one slow connector does not age the answers of the others.
- **Trigger:** all connectors are cut off during a feed, and one on a slow link has received a heartbeat more. The fast one returns first, but its WAL sender reads earlier WAL again for over 1 s, here because of an open transaction.
- **Result:** the fast connector yields, and then waits for the slow one's backlog of 100 s. Every read is refused meanwhile.
- **Repeats:** 2 of 2. b923b30d recovered in 9.5 s, so this is a regression.
- **Cause:** `yieldToLeadingPeer` (verification.go) yields to a peer with any lead, and the witness is then that peer, however long its backlog takes.
- **Remainder:** if the slow connector returns first, it is ahead of the others at once, and never yields. b923b30d has that too (`lagging-connector-blocks-current-ones-remainder`).
- **Fix:** no position tells which connector is faster, so both now stream. See [the first bug](lagging-connector-blocks-current-ones.md). Both scripts of this find then passed.
- **Test:** `TestLaggingConnectorSharesTheVerificationWithACurrentOne`, whose rule no longer depends on which connector is ahead.
