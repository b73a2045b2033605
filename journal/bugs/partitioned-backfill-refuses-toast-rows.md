# A backfill during the reload of a partitioned table refuses its TOAST rows for over a minute (open)

- **Found by:** an independent test (model-labelled), area clients and connectors.
- **How it showed:** with 400 partitions, about 6,700 of 10,000 rows were still refused 21 s after the reload.
- **Cause:** `repairRows` reads five keys in each statement at that partition count, and a statement takes two round trips.
- **Fix:** none yet. Left to try: send several statements in one round trip.
- **Test:** the expected failure in `test/knownbugs`.
