# A harmless change of `search_path` ended every session

- **Found by:** an independent test (model-labelled) of the fix for [the old table](search-path-change-reloads-forever.md).
- **Symptom:** with one connector down, `ALTER DATABASE ... SET search_path` caused a snapshot of all tables.
- **Cause:** all connectors reconnected at once to get the new path, so none had stayed connected.
- **Fix:** an inspection reads the path from `pg_db_role_setting`, in the same session.
- **Test:** `TestChangeOfSearchPathKeepsTheSession`.
- **Cost:** a session still ends if a `from` has no schema and the last such setting is reset. The path then comes from the server's configuration, which only a new connection shows.
