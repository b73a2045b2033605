# `cluster up` reverted a topology change that only unreachable members had

- **Found by:** a review (model-labelled), as the remainder of [asking the joined members](cluster-up-reverts-topology-change.md).
- **How it showed:** a cache was drained while `cluster up` was stopped. No joined member answered when it started again, and the cache became active once they returned.
- **Cause:** without an answer, `succeedTopology` still forced the topology of the planned members' disks at a version two higher.
- **Fix:** unchanged flags force no version, and the nodes start at once. The supervisor stops waiting for a node that a later topology has removed.
  Changed flags first need an answer if the joined members are a majority of the embedded source, because only then can they commit alone.
- **Tests:** `TestStartKeepsAChangeOfSilentJoinedMembers` and `TestChangedFlagsWaitForASilentJoinedMajority` in `cmd/freshpath`.
- **Cost:** with changed flags and a silent joined majority, no node starts until enough of them answer, and the start fails after `--ready-timeout`. Such a source cannot commit either, unless those members were never promoted. The earlier flags start it.
