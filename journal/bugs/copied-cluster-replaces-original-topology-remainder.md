# A copy that cannot see its original replaces the original's topology

- **Found by:** a review (model-labelled) of [the first fix](copied-cluster-replaces-original-topology.md).
- **How it shows:** as before, if the original is renamed while the copy starts: 10 of 10 runs. By the code, the check also misses a copy on another file system that lacks the original's path,
  a directory that only an earlier release has started, and `node --force-topology`. A copy that starts with unchanged flags records its own path, and is no longer taken for a copy.
- **Cause:** such a copy has the cluster ID and the forced topology of a move. Only the later start of the original tells them apart, when the joined nodes already follow the copy.
- **Attempt:** `Store.adopt` refused a topology that lists the node's own name at another address. The original then took no commit within 30 s, in 3 of 3 runs, and the rule does not apply to the joined cache, whose address is the same in both.
  It would also keep all later settings from a removed cache whose name has been reused. It was not kept.
- **Left to try:** an identifier of each move in the stored topology, by which the original's nodes could tell a copy from a reused name and stop.
- **Test:** the expected failure in `test/knownbugs`.
- **Since then:** ended by [a design change](../cluster-up-and-joined-nodes.md), whose tests replace the script.
