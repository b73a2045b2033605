# What a connector cannot tell apart

- **Found by:** the project's own records, as limits in the manual. Each case has two executions in which the connectors receive the same bytes.

| case | healthy execution | faulty execution | state |
| --- | --- | --- | --- |
| A failover without synchronous standbys loses a commit. | The primary acknowledges it, and its standby receives it later. | The primary acknowledges it, and its disk is destroyed first. | The application has its acknowledgement from PostgreSQL, so no reader can save the write. `check` warns, and a snapshot removes the commit from every node. |
| A rollback within 7 s goes undetected. | A connector is silent for a moment, and its peers then crash. | The server is saved, commits, is published by those peers, and is restored during that silence. | Only the unreachable peers and their subscribers know of the commit. To wait for them would stop reads whenever one connector is down. |
| A restart of the database while one connector is down causes a snapshot. | The server restarts. | It restarts on an older copy, and the absent connector had published a lost commit. | The snapshot is the price of treating both as the second. |
| Indexes pass 2^53. | A server restarts while a connector is down. | It is restored, and the absent connector has published a branch of any length. | Both take the ceiling, which must exceed what a branch can have written by then: 256 MB a second, and 2^40 for clock errors. That passes 2^53 after 8,000 snapshots, and 407 days at the earliest. A smaller margin would let lost rows satisfy floors in more cases. Snapshots of a verified session need no jump, but restarts are the common cause, so that is not built. |

The subscribers of those peers could reveal the rollback, if each stream carried a digest of all commits through its position and the next upstream compared it.
That changes every stream and store, and is not built. The case has no script, because the connector's connections must survive the rollback.

Related cases are [a deposed primary](deposed-primary-remainder.md), [repeated indexes](indexes-repeat-after-restore.md) and [floors after a rollback](floor-after-memory-rollback.md).

- **Test:** `TestAsynchronousFailoverReloadsAndDeposedPrimaryIsRefused` and `rollback_test.go` cover the cases that can be told apart.
