# `backup --allow-stale` skips a head that is still opening its store (open)

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it shows:** the source waits on an old copy, and the command runs just after the head's start. It exits with 0, prints the older `as_of`, and has 1 of the head's 301 rows.
- **Cause:** a replica reports index 0 until its store is open, and `listSnapshotNodes` ranks it as an empty one.
- **Fix:** none was attempted. Left to try: report that state in the status, and let the command wait for it in an outage.
- **Test:** the expected failure in `test/knownbugs`.
