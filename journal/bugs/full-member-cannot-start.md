# A member on a full disk exited at every start

- **Found by:** an independent test (model-labelled), as a lead, on disks of 500 MB.
- **How it showed:** the member's own leftover files filled the disk.
- **Cause:** the tables of an interrupted flush were removed only after Pebble had opened, which needs space. A start also copied both logs ([failed-sync-trusted-after-restart](failed-sync-trusted-after-restart.md)).
- **Fix:** the tables are removed first. Without space for a copy, a start evicts the log's pages instead.
- **Test:** `TestMemberStartsOnFullDisk` in `internal/role/source/embedded`, on a full tmpfs. It is skipped where user namespaces are not permitted.
- **Cost:** none.
