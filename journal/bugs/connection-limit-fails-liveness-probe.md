# A node at its limit of HTTP connections fails `/healthz`

- **Found by:** an independent test (model-labelled).
- **Symptom:** six probes of six got 503 while the cache served all of its clients, which is the count at which Kubernetes kills it.
- **Cause:** both HTTP servers refused a connection beyond the limit before they looked at the route.
- **Fix:** they answer `GET /healthz` on such a connection, and close it. `/readyz` still fails, because the node takes no further client.
- **Test:** `TestConnectionLimit`.
- **Cost:** none.
