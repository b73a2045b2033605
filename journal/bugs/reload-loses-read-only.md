# A reload read in a writable transaction after a lock timeout

- **Found by:** a review (model-labelled).
- **Symptom:** after a reader's first statement had failed, `transaction_read_only` was off for its others. They were still rolled back, but a function in an index could have set a sequence, such as that of `get_floor`.
- **Cause:** `ROLLBACK AND CHAIN` does not keep `READ ONLY` if the first transaction of the chain has failed, as seen on PostgreSQL 18.6. The snapshot of all tables uses a savepoint, and was not affected.
- **Fix:** `ROLLBACK; BEGIN READ ONLY`.
- **Test:** `TestReaderStaysReadOnlyAfterItsFirstStatementFails`.
- **Cost:** none.
