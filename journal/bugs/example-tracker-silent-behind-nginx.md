# The example's order tracker got no event behind nginx

- **Found by:** a model tester.
- **How it showed:** no byte within 5 s through nginx with only `proxy_pass`.
- **Cause:** nginx buffers a response that lacks `X-Accel-Buffering: no`.
- **Fix:** the example sets that header, and the manual states what a watch needs of a proxy.
- **Test:** `TestOrderTrackerDisablesProxyBuffering`.
- **Cost:** none.
