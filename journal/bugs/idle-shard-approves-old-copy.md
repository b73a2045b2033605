# The replicas of an idle shard approve a source on old copies

- **Found by:** an independent test (model-labelled).
- **Promise:** P1. A majority that reboots on old copies is served only if half of the replicas are "as old or empty".
- **Trigger:** the commits after the copies write only one of two shards. Every node crashes while it is current. The members reboot on the copies, and the written shard's replica starts last.
- **Got:** the other replica had applied index 24, and reports 4. The source serves, and commits a write that requires the absence of an acknowledged key. If the commits write both shards, it waits for `a newer data directory`.
- **Repeats:** 3 of 3 runs. The replica's index falls back as far after 70 s without writes, but not after SIGTERM. 681ca51c asks no replica.
- **Cause:** `changeLog.append` in `internal/store/storage/log.go` writes no record for up to 256 segments without changes, and nothing writes them later. `mayPredateReplicas` counts replicas whatever their slots.
- **Fix:** a segment without changes is also written if the last record is 50 ms old. A crash of the process thus loses only the positions of a final 50 ms, like a lag of the stream.
- **Rejected:** requiring half of the replicas of every shard, with which one dead replica could keep the source waiting after an ordinary power loss.
- **Cost:** up to 20 small writes a second, without a sync, on an idle shard.
- **Test:** `TestEmptySegmentsShareRecords`.
