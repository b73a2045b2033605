# A closed Go client answered from its local cache

- **Found by:** an independent test (model-labelled).
- **How it showed:** a read directly after `Close` returned the cached value.
- **Cause:** `Close` ended only the connections.
- **Fix:** `Close` also ends the answers from the local cache and from replicas.
- **Test:** `TestClosedClientAnswersNothingLocally`.
- **Cost:** one atomic load for each such read.
