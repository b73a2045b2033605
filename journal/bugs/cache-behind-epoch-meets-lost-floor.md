# A view meets a lost floor on a cache whose base stream has not reached the epoch

- **Found by:** an independent test (model-labelled).
- **Promise:** B3, and "until a cache has them, it refuses every floor from before the epoch" (docs/internals/source.md).
- **Trigger:** a cache is paused or cut off during `declare-lost`, and then reaches a builder before its other upstreams. The script delays the links from those.
- **How it showed:** a session had read `total:all` with count 2. `FGET total:all AFTER` that index was then `fresh` with count 1, at an as-of of the new epoch. That repeated in 2 of 2 runs with the delay, in 1 of 2 just after a partition, and in 1 of 1 just after a pause.
- **Cause:** `hideEarlierEpochs` and `getEpochs` (internal/role/cache/restore.go) learn of an epoch only from the base stream's lineage and from the settings. A view's stream and its fills reach the epoch independently. The gaps change no version of the settings, so no watermark is held back.
- **Fix:** a cache judges floors by the latest epoch of any of its streams, and [gets no fill from a later one](resumed-cache-fills-past-lost-floor.md).
- **Test:** `TestEpochOfAViewRefusesEarlierFloors`. The script passed, and was deleted.
- **Cost:** one load of each dataset's lineage for each batch of reads.
