# Changed flags of `cluster up` did not reach a joined leader

- **Found by:** a review (model-labelled) of [asking the joined members](cluster-up-reverts-topology-change.md).
- **How it showed:** joined members kept the source running while `cluster up` started again with another `--base-port`. It reported ready, but a joined cache kept the old addresses, aged and refused.
- **Cause:** a node fetches a newer topology from the watcher that has it, but dialed that watcher at the address in its own, older topology.
- **Fix:** the handshake carries the dialer's `node_address`. It is used for a listed node with a newer topology, on a secured cluster only with the node identity. `cluster up` is ready only once the leader has its version.
- **Test:** `TestNewPortsReachAJoinedLeader` in `cmd/freshpath`.
- **Cost:** an optional field in the handshake.
