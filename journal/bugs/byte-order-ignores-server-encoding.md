# The order of bytes ignores the database's encoding

- **Found by:** an independent test (model-labelled).
- **Promise:** docs/build/views.md: the order of bytes equals `COLLATE "C"`, so such a column needs no `collate`.
- **Trigger:** a database whose encoding is not in the order of Unicode, such as `EUC_JP`, and a view that orders text with the collation `C`. No fault is needed.
- **Result:** `postgres check` passes, and the top two are `卵` and `塩`, where SQL has `塩` and `魚`. `WIN1252`, `LATIN9` and `KOI8R` should differ too, and were not run.
- **Repeats:** 2 of 2, and on 681ca51c. A `UTF8` database passes.
- **Cause:** SQL compares the bytes of the server's encoding, and a view those of UTF-8. `collation.ordersByBytes` (catalog/view.go) does not consider the encoding.
- **Fix:** `postgres check` and `config apply` refuse an order of text without `collate` in such a database, and name the repair.
- **Rejected:** giving those columns a collation in the typing. An upgrade would then refuse views that are right for ASCII text.
- **Test:** `TestCheckRefusesUnstatedOrderOfAnotherEncoding`.
