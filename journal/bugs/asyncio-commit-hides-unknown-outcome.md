# An asyncio commit raised a foreign exception

- **Found by:** an independent test (model-labelled).
- **How it showed:** with every cache down, a repeated commit raised `RedisClusterException` instead of `UnknownOutcomeError`.
- **Cause:** that exception is no `RedisError`, and the cluster client was initialized before the commit's handler.
- **Fix:** it is converted to `redis.ConnectionError` wherever the client is called, and the initialization runs within the commit.
- **Test:** `test/knownbugs/testdata/suspects/asyncio-commit-hides-unknown-outcome/regression`.
- **Cost:** none.
