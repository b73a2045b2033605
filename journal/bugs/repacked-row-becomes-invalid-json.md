# After `ADD COLUMN` and pg_repack, an update made a row invalid JSON

- **Found by:** a model tester.
- **How it showed:** a fresh value ended with `"terms":}`.
- **Cause:** pg_repack wrote the column's default into the row as a TOAST value, which the next update omitted. The stored row lacked the column, and the connector copied its empty text.
- **Fix:** `readSource` applies the added fields, as every reader does. If the previous value still lacks an omitted field, the row is incomplete and is read again.
- **Tests:** `TestUpdateKeepsAnAddedDefaultThatARepackHasMovedToToast`, `TestUnchangedFieldThatThePreviousValueLacksIsIncomplete`.
- **Cost:** none.
