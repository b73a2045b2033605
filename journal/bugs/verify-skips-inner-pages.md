# `verify` checked no row between the first and the last page of a range

- **Found by:** a model, from reading, after an independent run in which `verify` had missed omitted page rows.
- **How it showed:** it read 100 rows from either end of a prefix, and never sent a cursor. A row omitted from any other page, or by a wrong cursor, went unseen.
- **The independent run** was not kept. Its injected defect acts only on a page that a lagging replica has filled, and with the default cache and no lag, two runs of 12 s found no violation here either. That such a cache gives no wrong page is inferred from the code.
- **Fix:** every other page of a table and a cache continues a scan, and must hold exactly the rows after the previous page's last key.
- **Test:** `TestScanFindsRowOmittedFromAnyPage`.
- **Cost:** half as many first pages while a range has over 100 rows.
