# A reload fails without end if one chunk takes 10 s longer than the others

- **Found by:** an independent test (model-labelled).
- Trigger: an ordinary migration (`ALTER cents TYPE bigint`) of a table whose newer rows have larger TOAST values than its older ones. Here 4,000 descriptions of 50 KB follow 10,000 small rows, over 100 Mbit/s. It needs a connector with two or more cores. A chunk has 2,048 heap pages, whatever its TOAST bytes, so slow TOAST reads on a fast link should do the same (inferred).
- Cause: `readInChunks` (internal/role/source/postgres/table_read.go) waits in `helpers.Wait()` once the loader's own connection has no chunk left. That connection is then in `BEGIN READ ONLY`, under the 10 s of `setIdleTimeout`, and nothing keeps it alive. The next `readFiles` fails, and all rows are discarded.
- **Fix:** `waitForHelpers` keeps the loader's connection from idling, and each statement is [bounded in bytes](../postgres-load-bounds.md).
- **Test:** `test/knownbugs/testdata/postgres/reload-idles-out-beside-slower-reader/regression`.
