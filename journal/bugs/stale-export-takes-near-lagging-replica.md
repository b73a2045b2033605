# `--allow-stale` saved a near replica's old rows

- **Found by:** an independent test (model-labelled).
- **How it showed:** 10 of 20 rows were old, with the latest replica of their shard 250 ms away.
- **Cause:** the merging replica chose the holders again, and took any answer after 250 ms.
- **Fix:** the command knows every index, so its request names the holders of each part. A longer wait would only have moved the limit.
- **Test:** `test/knownbugs/testdata/suspects/stale-export-takes-near-lagging-replica/regression`.
- **Cost:** the command fails if the merging replica cannot reach the latest holder. A replica of 681ca51c ignores the names.
