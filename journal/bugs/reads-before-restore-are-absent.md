# A cluster that awaits a backup answers its keys as absent (narrowed)

- **Found by:** the project, as a limit in the manual.
- **How it showed:** between the start of a new cluster and `restore`, `FGET` of a key of the backup was fresh and absent. Stock clients get that without any step by the operator if the new cluster has the original's addresses.
- **Cause:** the manual started the new cluster with the default paths, and nothing tells it that a backup will follow.
- **Fix:** the manual's procedure starts it with one placeholder path. It then refuses reads and writes of the application's tables, until `restore` applies the backup's configuration together with its own fence. No program changed.
- **Test:** `TestClusterWithPlaceholderPathRefusesClientsUntilItIsRestored` in `cmd/freshpath` runs that procedure. The expected failure in `test/knownbugs` runs the earlier one.
- **Cost:** one more line in the procedure.
- **Open:** a cluster that starts with the application's paths. In one execution the operator starts it for a new application, and a client reads a key that nobody has written: the answer must be fresh and absent.
  In the other the operator starts it with the same command, the client sends the same read, and `restore` runs a minute later. Up to the answer, every node has received the same input.
- **Since then:** ended by [a design change](../restore-in-place-of-init.md), whose test replaces the script.
