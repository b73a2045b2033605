# The audit before the release after cd0fa5f

Unless a row says otherwise, the runs shared one virtual machine with 32 cores, with other tests. The independent checkers are model-labelled, and have recorders of their own.
After 0b431a41 the product changed once: the [check of a new partition's file](bugs/short-lived-partition-tears-transaction.md).

| run | commit | result |
| --- | --- | --- |
| An independent checker on the embedded source, with five kinds of client, pages, watches and views | 4746816b for 30 minutes; 0b431a41 for 10 | No violation in 4.2 M answers and 388 faults, and in 2.1 M and 142. In the first, an emptied member took over 40 s to be ready on saturated cores, for an unproven reason. |
| 122 power losses of ext4 during imports and rebuilds | Between those two | No loss. |
| An independent checker against SQL, with DDL, mapping changes and about 20 promotions | 4746816b to 0b431a41 | About 13 M answers. It found the short-lived partition, and once 30 wrong answers after its fix. Four checked runs with the later check were clean. |
| A loaded cd0fa5f cluster of each source, upgraded by the changelog | Before 0b431a41, and at it | 647,000 keys matched on each source, and then 69,600. |
| Upgrade, rollback, upgrade and finalization without a stop, on both sources | From 1a07d86e and f7ede2a7 to 0b431a41 | Passed. |
| The same from 31949189, which added the cluster version | To 0b431a41 | **Failed** on both sources: a restarted builder or replica stayed "catching up". It was not diagnosed. Formats still changed without a version between that commit and 1a07d86e. |
| 100,000 cases of views against PostgreSQL, three times | 380bc7ea and near it | One wrong row, which is fixed, and then none twice. In one run 25,333 definitions were rejected, mostly for their types, and 2,532 cases refused rows. |
| The 168 independent reproductions | 4746816b and 0b431a41 | 161 are absent, with [a changed set-up](explicit-init-and-resume.diff). The same three show as [before cd0fa5f](final-audit.md), and four need the removed Kubernetes manifest. |
| The eight reproductions under load, three times each, on another machine | 0b431a41 | Four passed each time. Those of cold caches and of a slow cache machine **failed once**, fully fresh but at a p99 of 317 and 668 ms against 150, in a run whose host withheld 80 s of processor time. Overload passed once and was inconclusive twice. The bulk load passed once, and twice did not finish in the 168 s allowed. |
| Simulation seeds 1 to 10,000 | 0b431a41 | **One failed,** without a violation: in seed 5094 a watch was still stale 3 s after the last node was ready. A schedule depends on the build and its path, so a later commit does not replay it. |
| `go test ./...` on two cores | fd28efaa | 28 minutes. One test had a race, and its package passed after the fix. |

## Finds
| class | find | state |
| --- | --- | --- |
| wrong answer | A partition that no inspection saw | Fixed if it is written. Two cases remain in the known issues. |
| wrong answer | Migrated views: two kinds of join gave null, and a comparison of a number with a key part was textual. | Fixed: they now ask for an edit, or are [migrated correctly](replaced-tests.md). |
| crash, false alarm | `verify`, on a row without a group, and during `config apply` | Fixed. In that tester's run it missed the omitted page rows that it catches in its own test. It needs a restart after a restore. |
| refusal | A read with a floor after a reload; a merged snapshot that never ended (seed 1910) | Fixed. |
| refusal | [Limits of redials](small-fleet.md#one-shard-of-twenty-collapsed) | Reverted. |
| refusal | Two cases of a Go client whose region is lost | In the known issues. |
