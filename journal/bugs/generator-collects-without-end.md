# A load generator collected garbage without end

- **Found by:** a run of two shards on real machines (model-labelled).
- **How it showed:** After a step to 33,000 reads/s, generators of 12,000 connections stayed at 6,500 fresh reads/s and 535 µs each, also
  when the rate fell to 13,300/s. Reads took over 10 s, which violates P4.
- **Cause:** From a peak of 32,768 requests/s on, `load` set the runtime's memory limit to its size at the start plus 32 KiB for each request per second.
  Later connections and waiting reads filled that, so each collection followed the last. Their memory then stayed live because the reads did not end.
- **Fix:** No limit. The GC percentage follows the live heap, and always allows that much garbage ([starved-client.md](../starved-client.md)).
- **Test:** `TestLiveHeapBeyondTouchedMemoryLeavesSpaceForGarbage`.
- **Cost:** The generator's memory is its live heap and stacks plus the garbage, and no longer the garbage alone.
