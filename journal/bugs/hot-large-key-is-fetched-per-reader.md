# Concurrent reads of one large value each fetched it

- **Found by:** an independent test of the fixes (model-labelled). It was a regression of the fills of large values.
- **How it showed:** 180 reads of a value of 3 MB made 139 to 159 fills, and 26 to 46 were refused as `overloaded`.
- **Cause:** a large fill took no lease.
- **Fix:** reads of a table that lack the same keys share one call. The script now counts 8 fills and no refusal. Reads whose missing keys only overlap still fetch separately.
- **Test:** `TestReadsOfOneLargeValueShareAFill`. `TestSmallMissDoesNotWaitBehindLargeValues` now gives each read a key of its own, so that they still compete.
- **Cost:** none.
