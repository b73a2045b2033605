# `--allow-stale` saved a head's old rows beside later shard replicas

- **Found by:** an independent test (model-labelled).
- **How it showed:** 20 of 20 rows were old, although both shard replicas had the new ones. Drained shard replicas were ignored too.
- **Cause:** the merge of the shards was a candidate only without heads, and used only active replicas.
- **Fix:** the command asks every replica and member, and ranks each candidate by the lowest and then the highest index of its shards. It names a replica whose later rows it cannot save.
- **Test:** `test/knownbugs/testdata/operator/stale-backup-ignores-shard-replicas/regression`.
- **Cost:** one status call to each replica.
