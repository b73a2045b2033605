# The `random` scenario did not restart a node that it had killed

- **Found by:** a 30-minute run at 4f033ee, beside the simulation, on a machine with 32,768 process IDs. It failed after 404 s, because a gateway never caught up.
- **Cause:** the scenario asked whether the killed node's PID exists, and got yes 4 s after the kill. Another process or thread had presumably taken it; that was not observed.
- **Fix:** `Cluster.IsRunning` asks the supervisor, which has reaped the process. The scenario's faults, limits and seed are unchanged.
- **Test:** `TestKilledNodeRestartsAfterItsPIDIsReused` in `internal/testing/scenario` gives a killed node the test's own PID, and fails without the fix. The run was repeated.
- **Cost:** none.
