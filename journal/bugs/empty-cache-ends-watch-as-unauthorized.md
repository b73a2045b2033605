# A cache with an empty disk called a valid token invalid

- **Found by:** a model tester.
- **How it showed:** a cache that started before the other nodes answered 401, which ended a Python watch for good.
- **Cause:** `Guard.Authenticate` gave one error for every token that it lacked.
- **Fix:** while the node awaits its settings, or they have expired, an unknown token gets `UNAVAILABLE` or 503 in every client protocol.
- **Test:** `TestUnknownTokenIsInvalidOnlyUnderConfirmedSettings` in `internal/frontend/httpapi` and `clientapi`.
- **Cost:** such a node gives a wrong token, or one whose revocation its process has not seen, the same refusal, so its client retries until the settings are confirmed.
