# An empty connector asks only a lagging peer for its copy

- **Found by:** an independent test (model-labelled).
- Trigger: a connector loses its disk while the last-listed peer of its region is behind, here by 100 s on a slow link.
- Cause: `loadRows` (internal/role/source/postgres/load.go) takes the first peer that streams the current snapshot, and `fetchPeers` has a fixed order. `servePeer` waits for the position of the new slot until `copyTimeout`. Each attempt creates a later slot, and asks the same peer.
- **Fix:** a peer whose last commit is over 3 s older than another's is not asked. Among the others, the own region still comes first.
- **Test:** `TestCopyComesFromTheFirstPeerWithoutLag`.
