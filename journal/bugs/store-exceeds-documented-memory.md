# A member took 800 MiB, against a documented 512 MiB

- **Found by:** an independent test (model-labelled).
- **How it showed:** under one client's requests of 50 rows, a member peaked at about 800 MiB, and a replica at 563 to 581 MiB.
- **Cause:** garbage could equal the live heap, and a member's 96 MiB of recent changes came on top of `storage.cache_memory`.
- **Fix:** the recent changes count toward that setting. Stores allow garbage of a quarter of the heap, or 64 MiB, and less near the limit of their container.
- **Result:** 594 and 559 MiB in one run without a container limit, which is still 16% and 9% above the figure.
- **Test:** `TestCacheBytesIncludeTheTail` and `TestStoreAllowsAQuarterOfItsHeapAsGarbage`.
- **Cost:** the default row cache falls from 336 MiB to 240 on a member and 320 on a replica. Collections are up to four times as frequent.
