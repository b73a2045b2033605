# What is left to try for the open bugs

Model-labelled reviews read each argument that a [known issue](../../docs/known-issues.md) has no fix, at 65f5899 and again at 6644095.

They found these sound: a write that the network delays on an open connection, an isolated first member, old copies before a later node connects, a misspelled JSON member, a promoted standby that no connector reaches,
a frozen cache or upstream that is also cut off, a node that neither the cluster nor the command reaches, reads before a restore, a PostgreSQL failover that loses commits, and a stock client that uses an answer late.

For the others they named a fix or a narrowing. Each bug's file has the measurements.

| bug | candidate | result |
| --- | --- | --- |
| `half-close-behind-backlog-overwrites-remainder` | Reading ahead to the FIN | A prototype refused healthy pipelines. |
| `moved-address-noticed-at-next-dial` | No watermark later than the last answered dial | A prototype raised healthy ages to a second. |
| `floor-after-memory-rollback-remainder` | A nonce | A prototype forced a snapshot after an outage of the connectors. A nonce in the floor itself was not tried. |
| `reverted-partition-filter-hides-rows` | Two publications | A prototype stopped the stream, and failed the application's updates. |
| `index-function-reads-other-tables` | A `SECURITY DEFINER` reader | A prototype failed after a table was replaced. |
| `known-7-stop-before-send` | A watchdog process, or a restartable sequence | Prototypes of both narrowed it, and were not adopted. |
| `restored-memory-forgets-write` | The hypervisor's generation ID | Not tried. It needs a machine where a test can change that ID. |

Their other candidates led to fixes. The bugs that were listed after 6644095 have had no such review.

## The last review of the lost writes and wrong answers

A third model-labelled review read every row of the known issues' first section. Each bug's file has the verdict, under "Review".

| verdict | cases |
| --- | --- |
| fixed | [a frozen replica's label](frozen-replica-labels-miss.md) with the embedded source, [local answers after an epoch](local-answers-meet-lost-floor.md), [a reverted definition](late-reply-keeps-old-definition.md) |
| an attempt failed, and a fix is left | [a commit hides a lost floor](restore-meets-floor-of-lost-commit.md), and that label on PostgreSQL |
| an attempt failed, and the argument shows less than it claims | [a revoked token](revoked-token-changes-settings.md) |
| a fix is left, with no attempt | [ICU's order](glibc-collation-orders-spaces-differently.md), [a stored EUC mapping](multibyte-encoding-merges-keys.md), [a stored view with a float](float-arithmetic-is-decimal.md) |
| the cause is unknown | [a page before a `TRUNCATE`](page-lacks-row-before-truncate.md) |
| the argument holds | all others |

Later changes narrowed the hidden floor, the label on PostgreSQL, ICU's order and the floats. Three designs for the EUC mapping were measured and dropped.
