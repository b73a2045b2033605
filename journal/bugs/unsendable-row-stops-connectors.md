# One row above 1 GB stopped every connector

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** each WAL sender failed on that row at every replay, and all tables stayed refused.
- **Cause:** only the error of an untranslatable character led to a snapshot.
- **Fix:** every data exception, exceeded limit and internal error of the stream does. The error names no table or transaction, so no smaller step can skip the change.
- **Test:** `TestUnsendableRowDoesNotStopTheStream`.
- **Cost:** all tables age for the duration of one snapshot.
- **Rejected:** a column list in the publication would omit an unmapped column, but makes PostgreSQL refuse the application's `DROP COLUMN`, and its updates under `REPLICA IDENTITY FULL`. Skipping the transaction loses its later changes of unknown tables, so every table needs a reload anyway. Only a slot for each table would isolate it.
