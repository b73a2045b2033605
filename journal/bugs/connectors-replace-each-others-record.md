# Connectors replaced each other's record of a table without end

- **Found by:** a review (model-labelled) of the catalog inspection.
- **Symptom:** after `REINDEX CONCURRENTLY` of a partition and the start of one connector, the table's record was rewritten 32 times within 20 heartbeats. A record can have megabytes.
- **Cause:** a connector reused its last inspection while the hashed catalog rows were unchanged. Those omit the indexes of partitions, so one that had inspected later disagreed for good.
- **Fix:** an inspection is reused only while the stored records match it.
- **Test:** `TestConnectorsAgreeAfterPartitionIsReindexed`.
- **Cost:** one more inspection in that case.
