# A cache stamped fills of a new epoch with an as-of of the lost history

- **Found by:** an independent test (model-labelled) of reads during recoveries.
- **How it showed:** a cache was paused during `source declare-lost`. Until its reset, a `SNAPSHOT` read returned a resident key with a lost transaction and a filled key without it, at one as-of.
- **Cause:** an answer claimed to be valid from its version through its as-of. For a row that is older than the epoch, that interval includes the lost indexes.
- **Fix:** no answer of a replica, a builder, the source or a cache is valid below the start of its lineage. A cache that has not reached that index neither stores the answer nor combines it with its own.
- **Test:** `TestAnswerIsNotValidBeforeItsEpoch`.
- **Cost:** up to 9 bytes in the answer for a row that is older than the lineage, and one atomic load for each key that an upstream reads. Not measured.
