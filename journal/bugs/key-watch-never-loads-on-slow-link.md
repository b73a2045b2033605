# A Go watch of large values never loaded over a slow link

- **Found by:** an independent test (model-labelled).
- **How it showed:** 64 keys of 256 KiB at 32 Mbit/s gave no state in 45 s. They now take 5 s.
- **Cause:** a poll timed out after 2.8 s while its reply was arriving, and the load started again.
- **Fix:** a poll continues while parts of a large frame keep arriving on its connection, for up to 30 s.
- **Test:** `TestWatchLoadsAReplyThatOutlastsThePollTimeout`.
- **Cost:** a watch stays that long with a cache whose large replies trickle. Its state expires as before.
