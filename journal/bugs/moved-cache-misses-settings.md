# The first process of a moved cache got no notice of a tighter budget

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** a cache was cut off from the nodes, drained, and given new addresses with `topology apply`. `config apply` of a budget of 2 s exited with 0, and the first process answered as fresh at an age of 13 s.
- **Cause:** `recordRemovals` found the dropped nodes by name alone, so the earlier address got no [notice](removed-cache-misses-settings.md).
- **Fix:** it compares the name and the `node_address`.
- **Test:** `TestMovedNodeKeepsARecordOfItsEarlierAddress` in `internal/control/settings`.
- **Cost:** a silent earlier address delays `config apply` and `credential revoke` by 3 s, as that of a removed node does.
