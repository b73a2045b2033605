# The upgrade of `get_floor` stopped connectors with another role

- **Found by:** an independent test (model-labelled) of the PostgreSQL source, as a lead.
- **Symptom:** an administrator ran `postgres check` with their own URL, and then its SQL. The running connector issued no more watermarks.
- **Cause:** the SQL granted the new sequence only to the role of the check, and each heartbeat sets it once it exists.
- **Fix:** the same transaction grants it to each role that may update the state table, and so controls `get_floor` already.
- **Test:** `TestFloorUpgradeCoversTheRoleOfEachConnector`.
- **Cost:** none.
