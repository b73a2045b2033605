# A sole member that rebooted on an old disk dropped acknowledged writes

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** it committed again from the old index, while the cache served a later version as fresh.
- **Cause:** a reboot clears the evidence, and the member ignored that other nodes were ahead of it.
- **Fix:** every other role states its commit index in its handshake. If that is beyond every reported log, the recovery waits for `a newer data directory`. This also covers old copies on a majority. A source that learns of it later restarts into that wait ([later-node-ignored-by-three-members](later-node-ignored-by-three-members.md)).
  **Not closed:** until a node that has seen a later commit connects, the start is identical to one on the current disk ([old-copy-before-later-node](old-copy-before-later-node.md)). For a node that connects after the source has passed its index, see [later-node-after-source-has-passed-it](later-node-after-source-has-passed-it.md).
- **Test:** `TestDeclaredLossResetsEverySubscriber` in `internal/control/node`.
- **Cost:** the wait of [old-disk-from-before-growth](old-disk-from-before-growth.md).
