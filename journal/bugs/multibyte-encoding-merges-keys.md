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

## Experiments on the remainder

These measured three designs against PostgreSQL 18. None became a change of the connector, and the bug is open.

| design | measurement | why it was dropped |
| --- | --- | --- |
| Fail each key whose UTF-8 has a character with two codes | 22 characters of `EUC_JP`, among them `№`, `Ⅰ` to `Ⅹ` and `㈱`. In `EUC_TW`, all 5,864 of plane 1, which has the common Chinese characters. | It refuses keys that have no twin, and so nearly every Chinese key. |
| Have the server convert each key and back | Of the two rows, `0xa2e2` passes and `0xadf0` fails. | A load can ask that, but the stream has no expression to evaluate, and converts both codes to one text. |
| Stream unconverted bytes, and convert with `x/text` | It differs from the server for 107 of the 13,134 codes of `EUC_JP`, and has neither of the other encodings. | It changes keys and values that are right today. |

A table of codes that the connector reads from the server would repair the third design. A row with only the second code is served rightly today, though, and must keep its key.
So the connector would also have to know whether the twin exists, at each insert and delete. That was not built.
