# A replica's wrong rows survived the upgrade

- **Found by:** an independent test (model-labelled), area upgrades.
- **How it showed:** under a95a575 a head lost a transaction to a full disk, and another replica caught up from it. After the upgrade steps, which emptied that head, both still had the old value, and a cache served it as fresh.
- **Cause:** the step chose nodes by their own logs, and the emptied head took its snapshot from the replica that had copied the damage. Nothing repaired a replica that had continued in another history either.
- **Fix:** a replica whose store has no lineage, which is every store of an earlier release, serves nothing of it and fetches a snapshot. No snapshot can then come from a damaged replica.
  The earlier store stays in `slots-N-M.earlier-release` until the new one has reached its position, or the disk is full.
- **Test:** `TestReplacesStoreOfEarlierRelease` in `internal/role/replica`. `TestReleasedDataOpens` required that no store be replaced. It now requires that of the members, that the replica opens its store and replaces it,
  and the versions that a95a575 reads. A model-labelled review asked for the last, and found the rest as strict.
- **Cost:** one snapshot for each replica at the upgrade, during which misses are refused or escalated.
