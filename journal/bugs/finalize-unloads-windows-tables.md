# `cluster finalize` refuses every table of a WIN1252 database until it is loaded again

- **Found by:** an independent test (model-labelled), from reading [this fix](undefined-bytes-merge-keys.md).
- **Promise:** the upgrade is rolling (CHANGELOG.md), whose steps name no load at `cluster finalize`.
- **Trigger:** no fault. The database has one of the 13 encodings of `partialCharmaps`. The script's table has only two integer columns.
- **Result:** reads are refused with `row_failed` from the end of the budget to the end of the load: for 2.2 s with 1.2 M rows and a budget of 1 s. Every mapped table gets that cause at once.
- **Repeats:** 2 of 2. `UTF8` passes, and so does b923b30d, so this is a regression.
- **Cause:** `planRecords` (reconcile.go) gives each table a cause of a reload, and `planRecord` serves no earlier rows beside a load that has a cause.
- **Fix:** the encoding of keys changes only with a table's load, and `cluster finalize` starts none. The changelog tells operators which tables to load again.
- **Test:** `TestBytesWithoutCharacterKeepKeysDistinct`.
