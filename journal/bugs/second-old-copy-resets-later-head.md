# A second outdated copy lost writes with no declaration

- **Found by:** an independent test (model-labelled) of [the first fix](undeclared-epoch-replaces-majority.md), area operator's tools. Both cases precede that fix.
- **How it showed:** a head stopped a source on an old copy. With the head down, the source got a newer copy that was still outdated. It never stopped again, the head reset, and 20 of 20 acknowledged prices read fresh with their previous values.
  In the same way two members on copies from before a growth to five replaced the history of the other three.
- **Cause:** the recovery after a branch started an epoch by itself. An epoch's indexes exceed every earlier one and its lineage starts anew, so no node could show a lost commit afterwards.
- **Fix:** that recovery waits for `declare-lost`, like every other that gives up commits. A node or member that connects meanwhile shows what the copy lacks.
- **Test:** `TestNewerDirectoryAfterBranchStartsEpoch` and `TestCopyOfAnotherHistoryStopsWorkingQuorum` in `internal/store/consensus` now require that wait.
- **Cost:** one more command after a restore that follows a stop, and after `one history`. If the operator declares while the nodes with later commits are down, those commits are a part of the accepted loss.
