# Two connectors replace a table's record without end after a `GRANT` on its row type

- **Found by:** an independent test (model-labelled), from reading [this fix](reverted-rename-serves-other-rows.md).
- **Trigger:** `GRANT` or `REVOKE` `ON TYPE` for the row type of a mapped table, and then a restart of one connector.
- **Result:** the record changed between all of 54 to 80 samples in 8 s. Each change raises the `Revision`, which outdates the table. Reads under a budget of 2 s stayed fresh.
- **Repeats:** 3 of 3. b923b30d passes, so this is a regression.
- **Cause:** `NameVersions` holds the `xmin` of the row type, which no `catalog.Version` covers. The running connector reuses its inspection, because `matchesCatalog` (reconcile.go) compares only shapes.
- **Fix:** `matchesCatalog` also compares `NameVersions`.
- **Test:** `TestConnectorsAgreeAfterGrantOnRowType`.
