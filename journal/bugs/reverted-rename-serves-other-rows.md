# A reverted rename leaves fresh states with the other table's rows

- **Found by:** an independent test (model-labelled).
- **Promise:** an answer equals the source's state at its as-of, also across DDL (docs/start/promises.md, docs/build/postgresql.md). The known issues list only a brief attachment.
- **Trigger:** a mapped table swaps names with another, or a mapped column does, and a later transaction swaps them back, as in the rollback of a migration.
  No connector inspects the catalog in between, as during a restart, and the mapped table is not written meanwhile.
- **Result:** a watch gets the fresh state `(swapped, 100, 10)`, where SQL had `(swapped, 200, 20)`. Later as-ofs are right.
- **Repeats:** 2 of 2, and on 681ca51c. With a running connector, the table is outdated and that state is omitted.
- **Cause:** both inspections give the same `Shape`, apart from `LeafColumn.Version`, which `findLeafCause` ignores without a rewrite. The record keeps its token and `Revision`.
- **Fix:** the record keeps the versions of the row type, the schema and the unmapped columns, from cluster version 5. Its `Revision` rises if the first two differ, or if two columns were altered of which one is mapped. The row type changes with a rename, but not with a `GRANT` or most other DDL. One altered column cannot have lent its name, so a new default still outdates nothing.
- **Cost:** such DDL outdates its table for about a heartbeat, and loads nothing.
- **Related:** a `search_path` that is [changed and changed back](reverted-search-path-serves-other-rows.md).
- **Test:** `TestRevertedRenameOutdatesItsTable`.
