# A watch kept its whole request

- **Found by:** a model tester.
- **How it showed:** 60 watches of one key, each with an unknown field of 40 MiB, grew a cache to over 2,700 MiB.
- **Cause:** the keys aliased a copy of the payload, which no budget counted.
- **Fix:** the payload is decoded in place, and only the keys are copied. The same cache grows to 215 MiB.
- **Test:** `TestWatchKeepsOnlyTheKeysOfItsRequest` in `internal/frontend/clientapi`.
- **Cost:** one allocation for each target.
