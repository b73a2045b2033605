# One stopped node anywhere in the cluster ends every `topology split` after its first step

- **Found by:** an independent test (model-labelled).
- **Symptom:** with a drained and stopped replica of another shard, each run waited for `--timeout` after the first region, and left the others unsplit.
- **Cause:** each step needed a confirmation from every listed node.
- **Fix:** a step waits only for the active caches and replicas of the shard. At the end the command waits up to 10 s for the other nodes, and exits with 1 if one has not confirmed.
- **Test:** `TestSplitFinishesWithoutAStoppedNode`.
- **Cost:** none was measured.
