# Python's blocking client kept a thread for each abandoned FDESCRIBE

- **Found by:** a review of the asyncio client's leak (model-labelled).
- **Cause:** without `socket_timeout`, redis-py waits for a silent cache without end, and its call cannot be interrupted. That includes the handshake of a pooled connection.
- **Fix:** while an abandoned call to a cache is open, later ones use a connection of their own, with timeouts of 3.5 s.
- **Test:** `test_silent_cache_keeps_only_one_abandoned_describe`.
- **Cost:** the calls that were open when a cache fell silent keep their threads until their sockets fail. Until then, each refresh at that cache has a handshake.
