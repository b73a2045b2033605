# The rows of a briefly attached table were missing from fresh answers

- **Found by:** a model tester. It was a known issue at 681ca51c.
- **Symptom:** a table with rows was attached and detached between two inspections, as during an outage of the connectors. A watch got a fresh state from in between, without those rows.
- **Cause:** both inspections showed the same catalog, and the stream carries nothing of a table that is not written.
- **Fix:** each heartbeat counts the invisible index entries of `pg_inherits` for each partitioned table, which the slot keeps until it has passed them. More of them than the visible removals
  explain raise the `Revision`, so the table is outdated up to there and loads nothing. A session starts from zero, so no count is stored.

  | option | result |
  | --- | --- |
  | Outdate every partitioned table after a gap between inspections | Not built. Each stall and restart would refuse reads with a floor, and a shorter gap would remain. |
  | Raise the `Revision` at every increase | An uncommitted `CREATE TABLE ... PARTITION OF` is invisible too, and would outdate its table. So [those entries are deferred](later-ddl-hides-brief-attachment.md). |

- **Open:** by reading, the count misses an attachment if the server removes an older entry between the same two counts.
- **Test:** `TestBrieflyAttachedTableOutdatesItsParent` and `TestCreationOfPartitionInProgressOutdatesNothing`.
- **Cost:** one more index scan of each table's partitions in a heartbeat, without a round trip. A table is also outdated for about a heartbeat after a rolled-back attachment, and when a connector starts while a slot still keeps an entry.
