# A multibyte encoding merged the keys of two rows

- **Found by:** an independent test (model-labelled) of [undefined bytes](undefined-bytes-merge-keys.md).
- **How it showed:** in `EUC_JP`, two rows with the keys `0xa2e2` and `0xadf0` shared one key, and an aggregate lacked one.
- **Cause:** the server converts both to `≒`. On PostgreSQL 18, 13,134 codes of `EUC_JP` gave 13,111 characters, and 19,378 of `EUC_TW` gave 13,514. `EUC_CN` and `EUC_KR` had no duplicate.
  Nor had `EUC_JIS_2004`, but it has single codes for pairs of characters, so it is included.
- **Fix:** `postgres check` and `config apply` refuse a text key column in those three encodings, unless a constraint lets each value survive the conversion and back. The message has that constraint.
  It is recognized by its two functions and its column, because `pg_get_constraintdef` can wait for the table's lock.
- **Rejected on paper:** converting in the connector, which needs a copy of the server's tables. Refusing the table while it runs, which would stop clusters whose keys are ASCII.
- **Test:** `TestCheckRefusesKeysThatTheEncodingMerges`.
- **Cost:** such a database needs the constraint before `postgres check` prints any SQL.
- **What remains:** a cluster that already has the mapping serves it until then. Views compare and group other columns by their UTF-8.

## Review

Model-labelled, by a model that did not write the text above. Its test fails without the fix. The remainder has no two equal executions: a connector could have the server convert each key and back, and fail only the rows that differ. That is left to try.
