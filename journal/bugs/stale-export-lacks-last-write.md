# A killed member's export lacked the last acknowledged write

- **Found by:** a model-labelled test of 3aed93fe, which made members [buffer their change log](../member-cost.md).
- **How it showed:** every node was killed 20 ms after an acknowledgement. `export --allow-stale` from one restarted member lacked that write in 5 of 6 exports, against 0 of 3 before.
- **Cause:** the write was only in the Raft log, whose commit index is recorded later. Without a quorum the member does not apply it again.
- **Fix:** the buffer is gone. Nine exports then had every write.
- **Test:** `TestAcknowledgedWriteIsInTheChangeLogFile`.
- **Cost:** the 2.5% of a member's processor time that the buffer had saved.
