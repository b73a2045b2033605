# A Python watch got no state through a proxy that requires HTTP/1.1

- **Found by:** a model tester.
- **How it showed:** nginx with a rule that replies 426 to HTTP/1.0 gave one `StaleError` and no state. Envoy was not run.
- **Cause:** the package wrote its own HTTP/1.0 requests, to avoid decoding chunks.
- **Fix:** `http.client` sends the request and decodes the reply, in a thread that the end of the request interrupts.
- **Test:** `clients/python/tests/test_proxies.py`.
- **Cost:** a thread and two descriptors for each stream and each clock probe. A thread that is still connecting outlasts its watch until its socket's timeout of 3.5 s, or the end of its name lookup.
