# A proxy's JSON error page ended a Python watch

- **Found by:** a model tester.
- **How it showed:** `KeyError('code')` at the first reconnection through a proxy that replies 502 with JSON.
- **Cause:** every JSON reply was taken for a cache's error, and had to have a `Content-Length`.
- **Fix:** only an object with the strings `code` and `error` is a cache's error. Any other reply is a `StaleError` with its status, and is retried.
- **Test:** `test_error_pages_are_retried` in `clients/python/tests/test_proxies.py`.
- **Cost:** none.
