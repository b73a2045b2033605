# What is left to try for the open bugs

A model-labelled review read each argument that a [known issue](../../README.md#known-issues) has no fix, at 65f5899.

It found these sound: a write that the network delays on an open connection, old copies before a later node connects, a misspelled JSON member, a promoted standby that no connector reaches,
a frozen cache that is also cut off, a node that neither the cluster nor the command reaches, a PostgreSQL failover that loses commits, and a stock client that uses an answer late.

For the others it named a fix, or a narrowing, that had not been tried.

| bug | left to try |
| --- | --- |
| `known-7-stop-before-send` | A watchdog process or a restartable sequence would narrow it. Prototypes of both were measured and not adopted. |
| `restored-memory-forgets-write` | The hypervisor's generation ID, on a machine where a test can change it. |
| `reopened-restore-serves-partial-rows` | Caches that await their settings at a new epoch. It was [fixed in another way](reopened-restore-serves-partial-rows.md). |
| `etag-repeats-in-new-cluster` | The cluster ID in the `ETag`, which changes the interface. That [fixed it](etag-repeats-in-new-cluster.md). |
| Indexes above 2^53 | `BigInt` in the TypeScript client. |

`reads-before-restore-are-absent` and `sequential-clients-get-overloaded` were limits that the project had recorded. Each now has a script.
