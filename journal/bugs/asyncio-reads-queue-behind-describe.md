# Concurrent asyncio reads of a silent cache timed out one after another

- **Found by:** a model tester.
- **How it showed:** with `socket_timeout=1`, 20 concurrent reads failed after 1, 2, ... 20 s.
- **Cause:** a lock around `FDESCRIBE` shared only a success.
- **Fix:** calls await one task, and share its error too. All 20 now fail after 1.0 s. Only calls that start within 0.5 s of a refresh share it.
  Without that limit, overlapping callers would keep a refresh on a dead connection alive, although a new connection would work.
- **Test:** `test_concurrent_reads_share_a_failure` and `test_unanswered_refresh_does_not_block_later_calls` in `clients/python/tests/test_deadlines.py`.
- **Cost:** up to two refreshes start each second while none is answered.
