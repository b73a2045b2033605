# Many Go clients that replicated at once abandoned and repeated their loads

- **Found by:** an independent test (model-labelled).
- **How it showed:** 100 clients replicated 1.5 MB each over a shared link of 40 Mbit/s, and loaded their rows several times.
- **Cause:** the cache starts eight more loads each second, so an update soon took longer than a poll's 2.8 s.
- **Fix:** [a poll continues while its reply arrives](key-watch-never-loads-on-slow-link.md). All 100 then loaded in 31 s and 153 MB, so the cache's slots are unchanged.
- **Test:** `TestWatchLoadsAReplyThatOutlastsThePollTimeout`.
