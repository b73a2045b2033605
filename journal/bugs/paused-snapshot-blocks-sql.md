# A paused snapshot blocked the application's SQL

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a migration waited for the lock of a paused connector for over 60 s, and the application's statements behind it.
- **Cause:** the snapshot locked tables on the replication connection, which had no idle timeout.
- **Fix:** it reads on the connections of loaders, which the server ends after 10 s. The transaction of the exported snapshot has that timeout too, and ends after the import. The first reader sends a ping while it waits for the others.
- **Test:** `TestPausedSnapshotReleasesItsLocks`. The tester's script looked only for locks of a WAL sender, so its passing proves less.
- **Cost:** a pause of over 10 s repeats the snapshot, as the loss of the control connection already did. Over a Unix socket, no timeout ends a backend that is blocked in a send.
