# A value that starts like a staged row was returned altered

- **Found by:** a model tester.
- **How it showed:** on the embedded source, `FRANGE` gave such a value 19 further bytes, and so did `FGET` once its partition was complete.
- **Cause:** a replica resolved the rows of pages and partitions with an empty status where the table has none.
- **Fix:** such a table has a nil status, which changes no row. In the cache, keys, pages and watches now share `tablestatus.DecodeRow`, which takes whether the table has markers at all.
- **Not changed:** on PostgreSQL, a `bytea` that is mapped with `value` and starts with the 13 bytes of the marker is refused as a failed row. Serving it needs a kind field in the format of changes.
- **Test:** `TestFailedRowsAndTheirMarkers`.
- **Cost:** none.
