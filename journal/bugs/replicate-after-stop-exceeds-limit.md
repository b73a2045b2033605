# Replicate failed for memory that StopReplicating had just freed

- **Found by:** an independent test (model-labelled).
- **How it showed:** a prefix of 2 MiB did not fit into 3 MiB right after another had been stopped, in 14 of 15 rounds.
- **Cause:** the stream freed the rows only after its open poll.
- **Fix:** `StopReplicating` frees them itself, and a dropped replica is never charged.
- **Test:** `TestRemovePrefixesFreesMemoryBeforeTheNextUpdate`.
- **Cost:** `StopReplicating` waits for an update that is being applied.
