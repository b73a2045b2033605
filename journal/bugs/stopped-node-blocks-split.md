# One stopped node anywhere in the cluster ends every `topology split` after its first step (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** documented procedures. A replica of another shard is drained and stopped for maintenance. Any listed node that is down should do the same, which is the usual state of a large fleet.
- **Got:** the caches of the first region are split. Each run then waits for `--timeout` (10 minutes by default), and exits with 1: "not every node has confirmed; these adopt the settings once they reach the cluster". The other regions stay unsplit, and the error does not say so. The only remedy is to start or remove that node.
- **Cause:** `SplitShard` in internal/control/fleet/fleet.go returns any error of `Apply`, whose `waitUntilInForce` needs a confirmation from every listed node. A repeat applies the first step again ("confirmed and awaited again"), so it fails at the same point.
- **Suggested fix:** between the steps, wait only for the nodes that the next one depends on: the active caches and replicas of the shard. Report the others as unconfirmed at the end.
- **Test:** `test/knownbugs/testdata/operator/stopped-node-blocks-split/run`, as an expected failure.
