# A watch behind a load balancer turned stale twice a second

- **Found by:** an independent test (model-labelled).
- **How it showed:** with six caches and a budget of 1 s, a Python watch got 42 refusals between seconds 92 and 111.
- **Cause:** most clock probes reached another cache, and displaced those of the stream's clock. Drift then counted from the stream's start. TypeScript had the same code.
- **Fix:** only readings of the stream's clock are kept, and a missed probe is repeated after a tenth of the interval. The stream is replaced once drift takes a quarter of the budget.
- **Test:** "a fresh stream whose clock no probe reaches is replaced" in `clients/testdata/watch_vectors.json`, for both clients.
- **Cost:** up to one probe for each budget, or each second, while probes miss.
