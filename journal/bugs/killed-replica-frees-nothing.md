# A replica that started on a full disk freed nothing

- **Found by:** an independent test of [the fix for stores](store-frees-nothing-at-start.md) (model-labelled). 681ca51c has it too.
- **Promise:** a store that cannot open on a full disk deletes the flushed part of its change log.
- **How it showed:** a killed replica stayed closed beside 10 log files, in 3 of 3 runs. A source member recovered.
- **Cause:** `serveStore` returned after `probeDisk`, before it called `storage.Open`.
- **Fix:** the first failed probe calls `storage.ReclaimSpace`.
- **Test:** `TestReclaimSpaceRemovesOnlyFlushedLog`, and the script `durability/killed-replica-frees-nothing`.
