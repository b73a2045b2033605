# While replicas lag, each page of a reloaded range copies the whole range

- **Found by:** an independent test (model-labelled). 2bc9a7ed introduced it.
- **Promise:** a cache with a current stream serves pages while replicas lag, and the values of reads take at most 256 MiB.
- **Trigger:** replicas lag. A partition of 40,000 rows of 1 KB is deleted, one page is read, and the partition is loaded again without its first 100 rows.
- **How it showed:** 64 readers of 10 rows grew the cache by 662 MiB. It refused 159 of 192 pages, and answered 3 reads of another table in 5 s. b923b30d grew by 11 MiB, and refused none of 3,646 pages and 302 keys.
- **Cause:** `mergeParts` copies every row that the window has added within a shared part, under the store's lock. The result is too large to be shared, so each read repeats the copy and holds it.
- **Fix:** the merged part ends where it would pass `minLargeFillBytes`, but not before the read's own parts.
- **Test:** `TestPageDoesNotCopyRowsAddedToSharedPart`, and the script `cache/reloaded-range-exhausts-cache-memory`.
