# A head that had missed a revocation gave the revoked watermark back to a cache

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** a sole member on an old copy stopped, and the connected cache refused. When the partition of a second head ended, the cache answered the old value as fresh again, 19 s after its overwrite and under a budget of 15 s.
- **Cause:** a revocation was handled as a freeze, after which a known watermark is valid again once its age has been measured anew.
- **Fix:** a node keeps the moment of its last revocation, and its streams take no watermark from before that.
- **Test:** `TestPartitionedHeadRestoresNoRevokedWatermark` in `internal/control/node`.
- **Cost:** after a revocation, a cache refuses until its upstream has a later watermark, also if that upstream only lags on the right history.
- **A cache that starts after the stop** knew of no revocation, and took that head's watermark: 60 of 60 reads were stale. The waiting member now [repeats the revocation](restarted-old-copy-revokes-no-watermark.md) to both, and 0 of 60 are (`TestRestartedCacheTakesNoRevokedWatermark`).
- **What remains:** the same case while neither node reaches the member, which they cannot distinguish from an outage of a healthy source. The member repeats it [in every waiting state](waiting-for-reports-revokes-no-watermark.md).
  It is listed with [old-copy-before-later-node](old-copy-before-later-node.md). `history/revoked-watermark-returns-remainder` in `test/knownbugs` shows it by killing the member before the partition ends.
