# A closed pipeline overwrites a later write when the probe gets no reset (open)

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** after a pause of 0.5 s, on a connection that had carried a few MB, in 8 of 32 rounds.
- **Cause:** after `LimitUnreadInput` shrinks the receive buffer, the probe of a1f801b yields no reset, and `ProbePeer` takes the silence for an open client. That commit closed three other lost writes, so it stays.
- **Fix:** none yet. Left to try: require the acknowledgement of the probe's byte.
- **Test:** the expected failure in `test/knownbugs`.
