# A reverted rename leaves fresh states with the other table's rows (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** an answer equals the source's state at its as-of, also across DDL (docs/start/promises.md, docs/build/postgresql.md). The known issues list only a brief attachment.
- **Trigger:** a mapped table swaps names with another, or a mapped column does, and a later transaction swaps them back, as in the rollback of a migration.
  No connector inspects the catalog in between, as during a restart, and the mapped table is not written meanwhile.
- **Result:** a watch gets the fresh state `(swapped, 100, 10)`, where SQL had `(swapped, 200, 20)`. Later as-ofs are right.
- **Repeats:** 2 of 2, and on 681ca51c. With a running connector, the table is outdated and that state is omitted.
- **Cause:** both inspections give the same `Shape`, apart from `LeafColumn.Version`, which `findLeafCause` ignores without a rewrite. The record keeps its token and `Revision`.
- **Suggested fix:** keep the `xmin` of the table's `pg_class` and `pg_namespace` rows in the record. Raise the `Revision` if that or a mapped column's `Version` differs, as for a brief attachment.
  A `GRANT` or a new default then outdates the table for one heartbeat, and loads nothing. Otherwise widen the known issue of the brief attachment.
- **Test:** `test/knownbugs/testdata/postgres/reverted-rename-serves-other-rows/run`.
