# `freshpath load` overwrote an application's rows

- **Found by:** an independent test (model-labelled).
- **How it showed:** with default flags it changed 500 of 602 rows in the store `{s12}`.
- **Cause:** nothing tested whether a store had other rows.
- **Fix:** a run that writes first reads one page of each table in each store without its marker, and refuses if there is a row. That covers `--no-catalog` with writes, which now marks its stores too. `--overwrite` skips the test.
- **Test:** `TestLoadWritesOnlyIntoItsOwnStores`.
- **Cost:** four page reads for each new store. A store that 681ca51c has written only with `--no-catalog` needs the flag once.
