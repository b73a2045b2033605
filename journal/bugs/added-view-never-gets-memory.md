# A view that was added beside views on disk stayed out of memory

- **Found by:** a model tester.
- **How it showed:** under 128 MiB, three views that were added in turn kept 64, 32 and 21 MiB, and the fourth was dropped at each retry. One `config apply` of all four worked.
- **Cause:** a disk kept the share that it had when it was opened, and a loading view was dropped before any other shrank. The share also omitted prepared views and second copies.
- **Fix:** when memory is short, a disk above its share is reopened with that share, and the growing view waits for it. The four now take 16 MiB each. See [the design](../view-memory-shares.md).
- **Test:** `TestViewsOnDiskYieldMemoryToAddedOnes`.
- **Cost:** reads of a view wait while its disk is reopened, and its caches are then empty.
