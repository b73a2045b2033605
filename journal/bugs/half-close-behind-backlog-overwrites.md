# A half-closed pipeline overwrites a later write (open)

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** after a pause of 0.5 s, with `shutdown(SHUT_WR)` behind 1 MB, in 5 of 5 rounds.
- **Cause:** the FIN waits behind the backlog, and the socket accepts the probe like an open one. a1f801b removed the stall rule that covered this, and its replacement tests are less strict.
- **Fix:** none yet. Left to try: after a pause, confirm a write only once the backlog has drained.
- **Test:** the expected failure in `test/knownbugs`.
