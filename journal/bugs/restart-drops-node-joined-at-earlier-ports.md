# `cluster up` dropped a node that had joined at the earlier ports of a removed one

- **Found by:** an independent test (model-labelled), area operator. It was a regression of [the fix for superseded starts](changed-flags-miss-stopped-connector.md).
- **How it showed:** after a move to another `--base-port`, a cache was removed, and another joined with its name and earlier ports. The next start revived the removed cache in place of the joined one.
- **Cause:** the base of the forced topology outlived a successful start, so `hasEarlierAddress` took the joined cache for one that had not moved.
- **Fix:** a start removes the base once the source has committed a topology with the new addresses.
- **Test:** `TestRestartKeepsANodeThatJoinedAtEarlierPorts` in `cmd/freshpath`.
- **Cost:** none.
