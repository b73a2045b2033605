# A snapshot never fitted a disk of the documented size

- **Found by:** an independent test (model-labelled).
- **How it showed:** a replica with 955 MiB of rows on a disk of 3,223 MiB failed each snapshot with `ENOSPC`, without end. Members had the same loop.
- **Cause:** the new generation is written beside the old one, which kept its obsolete rows and its change log.
- **Fix:** while the disk is nearly full, each batch of a restore takes one step: the first deletes the old change log, and each later one compacts the range of one bottom table.
  No row is deleted, so a failed transfer loses nothing ([disk-space.md](../disk-space.md)).
- **Test:** `TestRestoreReclaimsSpaceAndKeepsRows`. The original case finished with no failed snapshot.
- **Cost:** on such a disk a snapshot can also rewrite the old rows once.
