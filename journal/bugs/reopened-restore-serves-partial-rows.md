# Caches briefly serve a restore that was rolled back (open)

- **Found by:** an independent test (model-labelled), as the remainder of [a rollback into a restore](rolled-back-restore-blocks-writes.md).
- **How it shows:** after `declare-lost`, the rows that the source has lost read as fresh and absent for 20 to 580 ms, and are refused from then on. The operator has accepted their loss, so the answers equal the source's state.
- **Cause:** the new epoch's watermarks reach the caches before the settings that hide the restore again.
- **Fix:** none yet.
- **Left to try:** a cache could await its settings whenever it crosses into another epoch, or the stream could carry the restore's fence.
  To withhold the watermarks until every node has confirmed would let one dead cache block the recovery.
- **Test:** the expected failure in `test/knownbugs`.
