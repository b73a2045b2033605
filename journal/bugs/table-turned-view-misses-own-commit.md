# A table that has become a view misses the session's own commit

- **Found by:** an independent test (model-labelled), area core, as a lead.
- **How it showed:** with a lagging gateway, a Python session committed `stock` at index 6. `config apply` turned the table `item`, on another path, into a view over `stock`.
  The session's next read of `item` was fresh at as-of 5, with the old value.
- **Cause:** Python and TypeScript sent their tables' write floors only if their description called a key's table a view. That description can be 2 s old, or come from a cache that is cut off.
  The Go client binds each key to a definition, so a cache refuses such a read and the client repeats it.
- **Fix:** both packages send all write floors with every read, and the cache that answers derives the paths.
- **Also run:** behind a lagging gateway, a cookie session had the bug too and no longer has. A Redis connection never had it, nor did any session after the reverse change.
- **Cost:** one `WROTE` option in each read for each table that the session has written.
- **Test:** `test_view_described_as_table_gets_write_floors` in Python, and "a view that is described as a table gets the write floors" in TypeScript.
