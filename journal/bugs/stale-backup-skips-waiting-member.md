# `backup --allow-stale` omitted writes that a running member had

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** with two of three members gone, the third restarted and the heads behind, the command saved 1 of 21 acknowledged rows and exited with 0.
- **Cause:** a member that waits refused every snapshot, and the command then took the next node, whatever its index. It also took the refusal of one foreign or emptied node as final.
- **Fix:** a waiting member of the embedded source sends its rows for `--allow-stale`. The command asks only the nodes with the highest index, and fails if they refuse, or if in an outage a node with rows withholds its index from the token.
  A node of another cluster, or one that does not know the token, no longer keeps it from the others.
- **Test:** `TestStaleExportTakesTheRowsOfAWaitingMember` in `cmd/freshpath`, and `TestRefusalOfOneNodeDoesNotEndTheCall` in `internal/control/backup`.
- **Cost:** a waiting PostgreSQL connector that is ahead of every head must be stopped before such an export.
