# `cluster up` panicked once its last planned cache had been replaced

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** the start ended with `index out of range`, which stopped the source too.
- **Cause:** the summary took the first cache of `cluster.json`, which lists only planned nodes.
- **Fix:** it takes the first active cache of the topology. A client command with `--dir` and no planned cache says to pass `--address`.
- **Test:** `TestClusterUpStartsWithoutAPlannedCache` in `cmd/freshpath`.
- **Cost:** none.
