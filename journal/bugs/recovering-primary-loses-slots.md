# A primary that restarted through recovery could lose the connectors' slots

- **Found by:** a review (model-labelled). It was reproduced only in a test of the package.
- **Symptom:** the slots were dropped, which causes a snapshot.
- **Cause:** a probe took the server for a former primary while a session streamed. Behind a proxy, that session can outlast its server by the 3 s of a heartbeat's timeout.
- **Fix:** the slots are dropped only if a heartbeat has committed since the standby started.
- **Test:** `TestPrimaryThatRestartsInRecoveryKeepsItsSlots`.
- **Cost:** none.
