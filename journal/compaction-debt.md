# compaction-debt
