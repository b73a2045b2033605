# A Python watch ignored the Redis client's encoding

- **Found by:** an independent test (model-labelled).
- **How it showed:** with `encoding="latin-1"`, a watch of an existing row was fresh and empty.
- **Cause:** commands used the Redis client's encoder, and watches and pages UTF-8.
- **Fix:** the package refuses a Redis client with another encoding. For one that replaces characters it checks the keys itself: refusing that usual setting too, as the first fix did, broke working programs. Switching its commands to UTF-8 would silently hide the rows that such a program has written.
- **Test:** `test_wrong_types` in `clients/python/tests/test_arguments.py`.
- **Cost:** such a program needs a second Redis client.
