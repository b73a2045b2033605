# `cluster finalize` stops a removed member that still votes

- **Found by:** an independent test (model-labelled).
- **Symptom:** the removed voter exited with `the binary is too old`, and one more failure stopped the source.
- **Cause:** the survey of versions covered the topology, and not the Raft membership.
- **Fix:** the leader refuses to raise the version while a voter or learner is not listed, and names it.
- **Test:** `TestFinalizationWaitsForRemovedMembers`.
- **Cost:** a finalization waits for an unfinished removal.
