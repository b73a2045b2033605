# A drained and stopped node ends every `cluster restart` just before the leader (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** documented procedures: `topology drain NAME`, a stop of that node for maintenance, and `cluster restart`.
- **Got:** every node but the leader restarts. The command then exits with 1: "only a running node can restart itself". It does not name the leader. A repeat restarts the whole fleet again, and stops at the same point. The remedy is `cluster restart LEADER`.
- **Cause:** `selectNodes` in cmd/freshpath/cluster.go includes the standby nodes, last. `orderForRestart` in internal/control/fleet/restart.go moves the leader behind them, and `restartBatch` fails for a node that is down.
- **Suggested fix:** skip a node that is down, and name it at the end. The check of the alternatives already protects the others. On a failure, list the nodes that remain.
- **Test:** `test/knownbugs/testdata/operator/stopped-node-ends-restart-before-leader/run`, as an expected failure.
