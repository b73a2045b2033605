# Past the window's limit, a read of several keys was refused although a replica was within the budget

- **Found by:** an independent test (model-labelled).
- **How it showed:** the replicas lagged by more than the window. A read of a changed key and of an unchanged miss was refused or escalated, although each key alone was fresh.
- **Cause:** the changed key had the window's version and the other one the replica's, so their intervals were disjoint. Nothing read both at the replica's index.
- **Fix:** `fillAtCommonIndex` reads all keys in one call and takes the answers unpatched, if the floors and the policy allow that index.
- **Test:** `TestKeysOnBothSidesOfTruncatedWindowGetOneAsOf`.
- **Cost:** one more fill for such a read, which no other read shares.
