# A negative limit of a cache's window caused a panic

- **Found by:** a model's reading of the code. It has not shown on a running cache.
- **Cause:** the limit is negative if the resident entries exceed the host's memory. `limitBytes` then compacted past the last change.
- **Fix:** `ApplySegment` takes such a limit as zero.
- **Test:** `TestNegativeLimitEmptiesWindow`.
- **Cost:** none.
