# Stopping a removed cache fails commands of two stock clients (open)

- **Found by:** a review of the journal (model-labelled), area clients.
- **How it showed:** after `topology remove` and a kill, a rueidis client that only writes failed 6 of its next 20 commands, and node-redis with `useReplicas` failed 2. With reads, and without that option, neither failed any.
- **Cause:** rueidis 1.0.80 repeats a write only after `MOVED` or `ASK`, and otherwise fetches the slots only after an error or a closed connection. node-redis applies `SMIGRATED` to its masters, and keeps its lists of replicas.
- **Fix:** none. The interface has no redirections. Closing a connection early fails the command that is on its way, as the stop does. From its source, an `SMIGRATED` for the replica's address would leave node-redis a destroyed client in its lists.
- **Rejected from the clients' source, without a build:**
  - One `ASK` in place of a write of rueidis. It makes the cluster client repeat the write and fetch the slots, but any other rueidis client returns it as an error. Only `CLUSTER SLOTS` proves a cluster client, and rueidis sends that
    to its seeds and in a refresh, so not on the connection in question. `DoMulti` also repeats the one command after the rest of its batch, so the first of two writes to a key would win, and a cache cannot see where a batch ends.
  - A destination in `SMIGRATED` that node-redis does not know, which gives those slots no replicas. It parses the port as a number, so only another spelling of the host is new, and that breaks TLS names.
  - Listing no replicas for node-redis. That would close its half, but `useReplicas` could then no longer spread a hot store at any time.
- **Test:** the expected failure in `test/knownbugs`.
