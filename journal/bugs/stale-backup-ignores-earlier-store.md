# During the upgrade, `backup --allow-stale` omits a head's earlier store (open)

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** a sole member began the upgrade on an old disk. The backup had 1 of 101 acknowledged rows and exited with 0. After `declare-lost` the head deleted the store with all of them.
- **Cause:** `listSnapshotNodes` ranks nodes by their applied index, and a head neither reports nor sends the store that a3289ab sets aside.
- **Fix:** none yet. Left to try: serve that store for `allow_stale`, or at least fail.
- **Test:** the expected failure in `test/knownbugs`.
