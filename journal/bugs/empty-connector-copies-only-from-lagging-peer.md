# An empty connector asks only a lagging peer for its copy (open)

- **Found by:** an independent test (model-labelled).
- Trigger: a connector loses its disk while the last-listed peer of its region is behind, here by 100 s on a slow link.
- Cause: `loadRows` (internal/role/source/postgres/load.go) takes the first peer that streams the current snapshot, and `fetchPeers` has a fixed order. `servePeer` waits for the position of the new slot until `copyTimeout`. Each attempt creates a later slot, and asks the same peer.
- Suggested fix: prefer the peer with the latest checkpoint, which each report already has, and try another after a failed copy.
- **Test:** `test/knownbugs/testdata/postgres/empty-connector-copies-only-from-lagging-peer/run`, as an expected failure.
