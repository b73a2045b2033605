# A backfill during a reload refused rows with TOAST values for minutes

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** 10 ms from the database, about 50 of 10,000 incomplete rows were repaired a second.
- **Cause:** each row was read in its own statement, and 256 on each new connection.
- **Fix:** a statement reads up to 256 keys, and a connection up to 4,096. A statement that fails is repeated from one key, so a bad row still refuses only itself.
- **Test:** `TestIncompleteRowsAreReadTogether`.
- **Cost:** none.
