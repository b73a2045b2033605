# After a change of `search_path`, connectors served the old table, and then reloaded it without end

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** the old table's price stayed fresh. After one connector's restart, the connectors replaced each other's record 60 to 150 times a second.
- **Cause:** a connection keeps the search path from its start, and no heartbeat noticed `ALTER DATABASE`, `ALTER ROLE` or a reloaded configuration.
- **Fix:** each heartbeat covers those settings. An inspection uses [the path that a new connection would have](search-path-change-forces-snapshot.md). `quote_all_identifiers` is now fixed for each connection.
- **Test:** `TestChangeOfSearchPathReloadsTheTable`.
- **Cost:** one inspection after each reload of the server's configuration. Connectors whose URLs give different paths still reload the table in turn; it is refused meanwhile.
