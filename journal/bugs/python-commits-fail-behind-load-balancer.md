# Python commits took seconds, or failed, behind a load balancer

- **Found by:** an independent test (model-labelled), area clients.
- **How it showed:** 32 threads shared a `redis.Redis` whose connections went to 12 caches. The median commit took 0.6 to 0.9 s, and 2 to 5 of about 200 raised `UnknownOutcomeError`.
- **Cause:** the client kept one sample of a cache's clock, and took any pooled connection for each attempt. Every other cache refused the expiry.
- **Fix:** each connection keeps its own sample, and an expiry for another clock is sent again at once on the same connection. The script's median is now 12 ms, with no error in 1,761 commits.
- **Test:** `test_each_attempt_can_reach_another_clock` in `clients/python/tests`.
- **Cost:** one more round trip for a connection's first commit, as before for the client's.
