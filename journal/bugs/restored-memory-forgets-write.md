# A member whose memory is restored forgets an acknowledged write (open)

- **Found by:** a review of the documents (model-labelled), which listed it as an assumption without a test.
- **How it shows:** the leader and a second member acknowledge a write while the third is down. The leader stops, and the second returns to a snapshot of its disk and its volatile directory. It forms a majority with the third,
  and a write that requires the absence of the key commits, in 2 of 2 runs. With only the disk restored, it does not. The script copies both directories of a paused member, and restarts its process.
- **Cause:** the evidence that reveals an old disk is in memory, and returns with it.
- **Fix:** none. In execution A, the leader and the second member stop at the time of the snapshot, and the write is never sent. In B, the write is acknowledged, and the snapshot is restored. The two running members have
  the same disks, evidence and messages in both, and in A they must elect a leader. Only the hypervisor knows the difference. The test machine has no `/dev/vmclock0`, and no test on it can take a snapshot or change its generation ID, so no code for that was written.
- **Test:** the expected failure in `test/knownbugs`. For a cache, a restore is a freeze: see `known-8-frozen-cache.md`.
