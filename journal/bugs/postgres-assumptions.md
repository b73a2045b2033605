# What a connector cannot tell apart

- **Found by:** the project's own records, as limits in the manual. Each case has two executions in which the connectors receive the same bytes.

| case | healthy execution | faulty execution | state |
| --- | --- | --- | --- |
| A failover without synchronous standbys loses a commit. | The primary acknowledges it, and its standby receives it later. | The primary acknowledges it, and its disk is destroyed first. | The application has its acknowledgement from PostgreSQL, so no reader can save the write. `check` warns, and a snapshot removes the commit from every node. |
| A deposed primary confirms freshness. | A standby is down. | It is unreachable, promoted, and commits without a majority. | The probes close every case in which a connector reaches it once, also across a restart. |
| A rollback within 7 s goes undetected. | A connector is silent for a moment, and its peers then crash. | The server is saved, commits, is published by those peers, and is restored during that silence. | Only the unreachable peers and their subscribers know of the commit. To wait for them would stop reads whenever one connector is down. |
| A restart of the database while one connector is down causes a snapshot. | The server restarts. | It restarts on an older copy, and the absent connector had published a lost commit. | The snapshot is the price of treating both as the second. |
| Indexes repeat. | A backup is restored at time T. | It is restored later, after a branch that only unreachable connectors published, and the server's and the connector's clocks both read T. | The connectors cannot tell. A subscriber of the lost branch could, if each snapshot had a lineage as the embedded source has. That is not built. |
| `get_floor` returns a floor that lost commits satisfy. | The server runs on after a memory snapshot. | It is restored to that snapshot. | The server cannot tell until a connector reconnects, which one tries every 250 ms once it has lost its session. |

The last case could be closed by making each `get_floor` wait for two further heartbeats, since a restored server has no live connection. One is not enough: the snapshot can hold
a heartbeat in a socket buffer. That would add 20 to 40 ms to each call, and fail the application's statement whenever no connector streams. It is not built.

A lineage that subscribers store and compare would fix the repeated indexes for every node that saw the lost branch. It would narrow the rollback within 7 s
to the case in which those nodes are unreachable too.

- **Test:** `TestAsynchronousFailoverReloadsAndDeposedPrimaryIsRefused` and `rollback_test.go` cover the cases that can be told apart.
- **Expected failures:** `floor-after-memory-rollback` and `indexes-repeat-after-restore`, in `test/knownbugs/testdata/failover`, show the last two cases on a restored backup.
  Each edits one column of `freshpath.state` in place of the memory snapshot or the clocks. In the second, the lost row was still served as fresh after its budget.
