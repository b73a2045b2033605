# A full window took over three times its limit, and a cache exceeded a small container

- **Found by:** an independent test (model-labelled).
- **How it showed:** under a lag, 30,000 writes a second and page reads, a cache with a limit of 512 MiB peaked at 478 to 537 MiB.
- **Cause:** garbage could equal the heap, and the sorted keys of paged partitions were not counted.
- **Fix:** those keys count toward the window's limit. Every node but a builder, which had a limit, sets Go's memory limit to 15/16 of its container less its resident memory outside the heap.
  The limit always leaves a quarter of the live heap for garbage, so a node that is too large for its container does not collect continuously.
- **Result:** the original case peaked at 479 MiB in one run, where the new limit is 480.
- **Test:** `TestOrderOfWindowCountsTowardItsLimit` and `TestMemoryLimitLeavesRoomForMemoryOutsideTheHeap`.
- **Cost:** under page reads, a full window holds up to half as many changes. Collections are more frequent near the container's limit.
