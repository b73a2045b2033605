# Stopping a removed cache fails commands of two stock clients (open)

- **Found by:** a review of the journal (model-labelled), area clients.
- **How it showed:** after `topology remove` and a kill, a rueidis client that only writes failed 6 of its next 20 commands, and node-redis with `useReplicas` failed 2. With reads, and without that option, neither failed any.
- **Cause:** rueidis 1.0.80 repeats a write only after `MOVED` or `ASK`, and otherwise fetches the slots only after an error or a closed connection. node-redis applies `SMIGRATED` to its masters, and keeps its lists of replicas.
- **Fix:** none. The interface has no redirections. Closing a connection early fails the command that is on its way, as the stop does. From its source, an `SMIGRATED` for the replica's address would leave node-redis a destroyed client in its lists.
- **Test:** the expected failure in `test/knownbugs`.
