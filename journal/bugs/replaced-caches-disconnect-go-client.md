# `topology remove` says "safe to stop" before a Go client knows the new caches

- **Found by:** an independent test (model-labelled).
- **Symptom:** every cache that a Go client knew was replaced within 20 s. A client with few requests then got `connection refused` for good.
- **Cause:** the command waited 2.5 s, which covers only a busy client. Any other refreshes its routes every 20 s.
- **Fix:** a cache reports `is_new_to_clients` until it has seen itself active for 25 s, unless it was active in the first topology.
  The command waits until one remaining cache of each affected region no longer does, and for 25 s at most.
- **Test:** `TestCacheIsNewToClientsAfterItsActivation` and `TestRemovalWaitsUntilGoClientsKnowARemainingCache`.
- **Cost:** up to 25 s for each region whose remaining caches are all new, restarted or down. Other removals take as long as before.
