# Past the window's limit, a read of several keys is refused or escalated although a replica is within the budget (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** the replicas lag while more is written than the window holds. A read without a floor then names a key that has changed since the replica's position, and a miss that has not. Nearly every larger read under a feed is of that kind.
- **Got:** on a `refuse` path, both keys are refused as `unavailable`, with a reason that names a floor which the caller never sent. A `degrade` path escalates both, and refuses both while the source is down.
  In a fleet-wide lag, the loose paths therefore compete for the tokens of the tight ones.
- **Cause** (read in the code): the changed key is resident, or `patchEntry` (internal/rowcache/window.go) replaces its fill with the window's newest version. The other key keeps the replica's index, so the intervals are disjoint.
  `takeFillFloor` (internal/role/cache/fill_queue.go) then asks only for the old key, with the window's start as its floor, which the replica refuses. `finishSnapshot` (table_read.go) discards both answers. Nothing reads all keys from the replica at one index.
- **Suggested fix:** if the intersection is empty because of a fill from before the window, fetch all keys of the table from one replica without patching them, and apply the policy to that answer before escalating.
- **Test:** `test/knownbugs/testdata/cache/full-window-refuses-batches/run`, as an expected failure.
