# `cluster up` reverts a topology change that only unreachable members have (open)

- **Found by:** a review (model-labelled), as the remainder of [asking the joined members](cluster-up-reverts-topology-change.md).
- **How it shows:** a cache is drained while `cluster up` is stopped. No joined member answers when it starts again, and the cache becomes active once they return.
- **Cause:** without an answer, `succeedTopology` still forces the topology of the planned members' disks at a version two higher.
- **Fix:** none has been tried.
- **Left to try:** never force a version if the flags change nothing. That needs tests of starts on emptied and on old data directories.
- **Test:** the expected failure in `test/knownbugs`.
