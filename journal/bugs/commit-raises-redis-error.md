# A Python or TypeScript commit raised the Redis library's error

- **Found by:** an independent test (model-labelled), area clients, as a lead.
- **How it showed:** with paused caches, a commit sometimes raised `redis.TimeoutError`, or an error of ioredis, in place of one of the documented errors. That call had sent nothing.
- **Cause:** a commit renews a description that is 2 s old, and passed on the failure of that `FDESCRIBE`. For a repeat, this hid that its ID may have committed.
- **Fix:** it raises `UnknownOutcomeError`, as for every other failure of a connection.
- **Test:** `test_failed_description_is_an_unknown_outcome` in `clients/python/tests`, and its twin in `clients/typescript/test`.
- **Cost:** none.
