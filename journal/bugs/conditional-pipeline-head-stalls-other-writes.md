# A pipeline that starts with a conditional write stalls its cache's other writes (open)

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** unrelated writes took up to 0.87 s, against 0.05 s in the control, with no fault.
- **Cause:** the probe of a1f801b has no byte to send for that write, and waits for its whole timeout. The leader holds the lane's later batches meanwhile.
- **Fix:** none yet. Left to try: give such a write a batch of its own.
- **Test:** the expected failure in `test/knownbugs`.
