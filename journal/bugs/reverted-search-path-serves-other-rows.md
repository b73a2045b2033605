# A reverted `search_path` left fresh states with the other table's rows (narrowed)

- **Found by:** reading, during the fix of [reverted renames](reverted-rename-serves-other-rows.md).
- **How it showed:** the path was changed and changed back between two inspections. A commit in between was fresh, from the table that the mapping names now.
- **Cause:** both inspections resolved the name to the same table, and the record kept its `Revision`.
- **Fix:** if a `from` has no schema and another relation has its name, the record also keeps the versions of the rows of `pg_db_role_setting`.
- **Test:** `TestRevertedSearchPathOutdatesAnAmbiguousName`.
- **Cost:** any `ALTER ROLE ... SET` or `ALTER DATABASE ... SET` outdates such a table for about a heartbeat, and loads nothing.
- **What remains:** `SET` and then `RESET` of a role's or a database's only setting, and two reloads of the server's configuration. They leave the same catalog as no change does, and the stream has no DDL. The same holds if the other table has been dropped since.

## Review

Model-labelled, by a model that did not write the text above. Its test fails without the fix. The remainder holds: the catalog and the stream equal those of an outage without a change, after which the connector must resume. Only requiring a schema in every `from` would end it.
