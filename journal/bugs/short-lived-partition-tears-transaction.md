# A partition that no inspection saw was missing from fresh answers

- **Found by:** an independent test (model-labelled) of the PostgreSQL source, with random DDL.
- **Symptom:** one transaction moved a row to a new partition, and a second moved it back and dropped the partition. A watch got a fresh state without that row. The final state was right.
- **Cause:** both inspections saw the same catalog, and the decoder dropped the changes of a relation that no record had. A new partition that was truncated before its record had the same effect.
- **Fix:** a change of a relation that is in no record, and has the mapped columns of a partitioned table, now makes the connector commit a record with a new `Revision` before it publishes that commit.
  The table is outdated in between, and loads nothing. One query for each Relation message excludes a table that the publication has for another reason.

  | option | result |
  | --- | --- |
  | Reload the table | Only before `version.Partitions`, where a record has no `Revision`. The rows have left with their partition, so a load finds no difference. |
  | Trust a `Revision` that another connector has written | Its inspection can precede the partition, and its record the removal. |
  | Count the invisible index entries of `pg_inherits`, as for [row filters](../postgres-partition-filters.md) | Not built. Every ordinary rotation changes that count, a vacuum can cancel a new entry, and the table has no OID column by which to find the newest. |

- **A later find:** one random run still had 30 such answers within 0.1 s. Its logs were lost, and three repeats were clean.
  The code had a race that fits: a `TRUNCATE` after the inspection made a new partition pass as empty. That check now also compares the file. It is not known to be that run's cause.
  A [`VACUUM` in the same interval](vacuumed-partition-tears-transaction.md) was fixed later.
- **Remainder:** the stream shows nothing of an attached table until it is written, and cannot attribute one that the publication also has by itself. [A count of attachments](briefly-attached-rows-are-omitted.md) covers those.
- **Test:** `TestShortLivedPartitionOutdatesItsTable`, `TestPartitionTruncatedSinceItsInspectionIsNotEmpty` and `TestUnmappedTableWithTheSameColumnsOutdatesNothing`.
