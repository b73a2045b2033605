# The replicas of an idle shard approve a source on old copies (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** P1. A majority that reboots on old copies is served only if half of the replicas are "as old or empty".
- **Trigger:** the commits after the copies write only one of two shards. Every node crashes while it is current. The members reboot on the copies, and the written shard's replica starts last.
- **Got:** the other replica had applied index 24, and reports 4. The source serves, and commits a write that requires the absence of an acknowledged key. If the commits write both shards, it waits for `a newer data directory`.
- **Repeats:** 3 of 3 runs. The replica's index falls back as far after 70 s without writes, but not after SIGTERM. 681ca51c asks no replica.
- **Cause:** `changeLog.append` in `internal/store/storage/log.go` writes no record for up to 256 segments without changes, and nothing writes them later. `mayPredateReplicas` counts replicas whatever their slots.
- **Suggested fix:** require half of the replicas of each slot range. Or write the pending position with the next watermark, which also ends a false "saved in part" of `--allow-stale` after such a restart.
- **Test:** `test/knownbugs/testdata/operator/idle-shard-approves-old-copy/run`, as an expected failure.
