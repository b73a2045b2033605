# Three stops of a healthy source that stay

Tests and reviews (model-labelled) reported these as needless. In each, the source gets the same files and messages as in an execution in which it would otherwise answer without acknowledged writes.

| stop | harmless execution | harmful execution |
| --- | --- | --- |
| A node of another cluster lists a new sole member's name and address among several members. | The operator has given up a cluster, started a new one from its first topology file, and forgotten one cache. | The first machine of that cluster was installed again, while the other members are cut off from it and take writes. The same cache is the only node that reaches both. |
| A member starts on a copy of another history of its cluster, and the working quorum stops. | The copy is of a branch that the operator has given up. | The quorum has started on old copies, and this member has the only log with the acknowledged writes ([an earlier rule lost those](bugs/upgrade-spreads-diverged-member.md)). |
| At the upgrade, a head shows an index beyond the source's log. | It has followed a member whose indexes [a full disk had shifted](bugs/failed-append-recorded-as-empty.md), and that the operator has emptied. This follows from the code, and was not run. | The members have [old disks](bugs/upgrade-hides-old-source-disk.md). A store of an earlier release has no lineage that would tell the two apart. |

The first stop does not depend on whether the cache is current: the other members can be down or cut off from it too, and still hold the writes.
In the third, the epoch is needed in both executions, because clients hold floors and versions at indexes that the source would use again.
`status` names the action that ends each stop.
