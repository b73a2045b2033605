# A drain can evict both replicas of a shard while they lag

- **Found by:** an independent test (model-labelled). Commit 253df8fd introduced it. The evictions follow from the chart's policy, and were not run on Kubernetes.
- **Promise:** the disruption budget lets a drain evict one replica at a time.
- **Trigger:** a bulk feed while each sync of both replicas takes 3 s. One lagging replica beside a stopped one has the same effect.
- **Symptom:** both replicas fail three consecutive probes of `/readyz`, while they still answer fresh reads for a budget of 1 minute. It showed in 2 of 2 runs.
- **Cause:** the replicas' budget has `unhealthyPodEvictionPolicy: AlwaysAllow`, which exempts every unready pod. That assumed that an unready replica serves nothing.
- **Fix:** `IfHealthyBudget` for replicas, as for source members and builders.
- **Test:** the script `growth/lagging-replicas-void-disruption-budget/regression`.
- **Cost:** two unready replicas block the eviction of both, even if they are of different shards.
