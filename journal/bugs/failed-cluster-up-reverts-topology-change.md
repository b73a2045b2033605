# After a failed start, `cluster up` reverted a topology change

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** a cache was drained while `cluster up` was stopped. A start with a mistyped `--identity-dir` failed, and the next one activated the cache although the joined members answered.
- **Cause:** the failed start had saved a forced version that no node had used, and that outranked their answer.
- **Fix:** unchanged flags [force no version](cluster-up-reverts-topology-change-remainder.md). Changed ones save the plan and the topology that they start from, and the next start returns to those if no node has the forced version.
  Returning to the nodes' disks instead would lose the changes of earlier starts when those disks are old copies.
- **Tests:** `TestFailedStartRevertsNoLaterChange` in `cmd/freshpath`. `TestOldDiskKeepsTheChangesOfEarlierStarts` covers the old copies.
- **Cost:** two more files in `supervisor/`.
