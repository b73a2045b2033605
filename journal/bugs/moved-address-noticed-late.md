# A moved address was noticed up to 5 s late

- **Found by:** an independent test (model-labelled) of the probes for a deposed primary.
- **Symptom:** with one address in the URL and no quorum, old values were fresh for up to 3.2 s after a failover.
- **Cause:** a primary was dialed anew only every 5 s.
- **Fix:** a sole address is dialed every second. Without a quorum, ages can still omit the new primary's commits for that second.
- **Test:** `TestMovedAddressStopsTheDeposedPrimary` bounds the probes between two dials, and requires that the move is noticed.
- **Cost:** one new connection a second for each connector.
