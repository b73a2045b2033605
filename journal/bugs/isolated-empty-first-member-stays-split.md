# An isolated first member started a second cluster, and kept serving it

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** the first member of a grown source started on an empty disk while every other node was paused. After they resumed, it still acknowledged writes and its cache answered fresh without the cluster's rows.
- **Cause:** the handshake refused the real members for their cluster ID, and nothing else followed.
- **Fix:** source members name their topology's members in the handshake too. A sole member whose membership has never changed stops when an authenticated member of another cluster dials it and lists its name. The file `raft.second-cluster` keeps it waiting until the operator empties the directory, or keeps the cluster with `declare-lost`. Other roles cannot stop it, because a forgotten cache of an old cluster is common.
  **Not closed:** writes between the start and that dial. These two executions give the member the same command, files and messages:
  1. An operator starts a new cluster on an empty directory, with a topology file that lists one source member. It must serve, as the documented commands promise.
  2. That cluster grows to three members. The first machine is installed again with the same file and command, and no node reaches it.

  **Left to try:** a marker that the operator creates once, and that the first start consumes, tells them apart for an empty disk. It adds a step to every first start of one member, because a marker that a unit file creates returns with the installation. It does not cover an old disk. The one-time action that exists is to list the new members in the file.
- **Test:** `TestSecondClusterStopsOnceTheFirstOneDialsIt` in `internal/control/node`. The remainder is `test/knownbugs/testdata/durability/isolated-empty-first-member-remainder`.
- **Cost:** a running member of an old cluster stops a new one-member cluster that has the name and address of one of its members.
