# A watch stayed stale for over a minute beside a healthy cache

- **Found by:** an independent test (model-labelled).
- **How it showed:** a region with six of seven URLs was cut off, and 7 of 24 Python watches took 22 to 70 s to show a write.
- **Cause:** the time on a stale stream doubled after each cache. TypeScript had the same code.
- **Fix:** for caches that lag, it doubles after each round. One that refuses is left at once, unless it ends the round. A wait for a floor still doubles each time, because another cache would start it again.
- **Test:** "a round of caches that lag has no doubling delay" in `clients/testdata/watch_vectors.json`, for both clients.
- **Cost:** in an outage, each round has one request for each URL, without rows.
