# `cluster up` on a copy of a directory replaced the topology of the original

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** a cluster with a joined cache was stopped and copied, and the copy started with another `--base-port`. The restarted original then served the copy's rows, and acknowledged writes that only the copy stored.
- **Cause:** `succeedTopology` took the copy for a move, and forced a topology with the same cluster ID. The joined cache adopted it, and passed it to the original's nodes.
- **Fix:** `cluster up` records its directory's path in the optional file `supervisor/path`. It forces no topology with joined nodes while that path is another directory with the same cluster ID. [Other copies remain](copied-cluster-replaces-original-topology-remainder.md).
- **Test:** `TestCopyForcesNoTopologyOnTheJoinedNodesOfItsOriginal`. The original script, changed to accept the refusal, passed 3 of 3 runs.
- **Cost:** a move by copying, with joined nodes and changed flags, needs the original renamed or deleted first, even if the joined nodes are stopped.
