# During the upgrade, `backup --allow-stale` omitted a head's earlier store

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** a sole member began the upgrade on an old disk. The backup had 1 of 101 acknowledged rows and exited with 0. After `declare-lost` the head deleted the store with all of them.
- **Cause:** `listSnapshotNodes` ranked nodes by their applied index, and a head neither reported nor sent the store that a3289ab sets aside.
- **Fix:** a head reports that store's position as `unserved_index`, and sends its rows for `--allow-stale`. The command takes them only if no node has applied as much, because such a store can lack a transaction.
  In front of PostgreSQL it is never sent.
- **Test:** `TestStaleExportTakesTheRowsOfAHeadsEarlierStore` in `cmd/freshpath`.
- **Cost:** a replica keeps that store open until its replacement has caught up.
