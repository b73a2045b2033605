# At a round trip of 850 ms, shared keys turned a distant cache's writes into `UNKNOWN`

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** with three regions 850 ms apart and five shared keys, 54 of 136 `SET`s got `UNKNOWN`, also those of other keys. a95a575 fails none.
- **Cause:** the forwarding, the confirmation and the quorum are three round trips, and a cache gave up after 2.4 s.
- **Fix:** a cache that was recently challenged, and whose round trip to the leader is at least 700 ms, waits 2.75 s. The script then fails 0 of 137.
- **Test:** `TestHeldWriteOfDistantCacheGetsItsResult` in `internal/write`.
- **Cost:** such a cache reports a real `UNKNOWN` 0.35 s later.

Above about 900 ms, three round trips exceed the 3 s in which every command is answered, less its margin. The write then commits, but gets `UNKNOWN`. Without the confirmation it could overwrite a later write.
