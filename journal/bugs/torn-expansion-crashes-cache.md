# A read beside a write of a large compressed row crashed the cache

- **Found by:** a review of the compressed partitions, and then real processes (model-labelled). No release has it.
- **How it showed:** Three Redis connections read a JSON row of 65,535 bytes in a compressed partition, while a fourth alternated it between two forms.
  The cache panicked in `PinValue` after 6 to 16 s, in 4 of 6 runs.
- **Cause:** A reader takes every value of `MinPinnedBytes` or more for one of the entry table, because a partition holds none that long. But beside a write
  in place, it can expand the bytes of one value with the length of another. It pinned that result before it checked the sequence number.
- **Fix:** An expanded value is cut to `maxValueBytes`. Only a torn one is longer, and the reader discards that.
- **Test:** `TestTornValueStaysBelowPinnedSize`.
