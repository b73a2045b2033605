# Each asyncio read that timed out left a thread and a socket

- **Found by:** a model tester.
- **How it showed:** 1,290 threads and 1,300 descriptors after 15 s of a paused cache, at 100 reads a second under `asyncio.timeout`.
- **Cause:** the refresh of the description ran in a thread, which a cancellation abandoned.
- **Fix:** the refresh is a task on the event loop, which is canceled 3 s after its last waiter has left. Canceling it at once was a new bug: sequential reads with a shorter timeout than a handshake never got a connection again. The losers of a hedge are canceled too, and so are the `FDESCRIBE` and the handshake of a commit that has ended.
  The blocking client still leaves such calls in a thread until the cache answers or `socket_timeout` passes, because redis-py cannot interrupt `execute_command`.
- **Test:** `clients/python/tests/test_deadlines.py`.
- **Cost:** a canceled command closes its connection. The hedge is written twice, for threads and for tasks.
