# An isolated first member started a second cluster, and kept serving it

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** the first member of a grown source started on an empty disk while every other node was paused. After they resumed, it still acknowledged writes and its cache answered fresh without the cluster's rows.
- **Cause:** the handshake refused the real members for their cluster ID, and nothing else followed.
- **Fix:** source members name their topology's members in the handshake too. A sole member whose membership has never changed stops when an authenticated member of another cluster dials it and lists its name. The file `raft.second-cluster` keeps it waiting until the operator empties the directory, or keeps the cluster with `declare-lost`.
  The writes before that dial are [isolated-empty-first-member-remainder](isolated-empty-first-member-remainder.md).
- **Test:** `TestSecondClusterStopsOnceTheFirstOneDialsIt` in `internal/control/node`.
- **Cost:** a running member of an old cluster stops a new one-member cluster that has the name and address of one of its members.
