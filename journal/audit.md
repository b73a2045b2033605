# The independent audit

A model that wrote none of the product listed the promises, wrote `test/audit`, and read the code. Every review and verdict here is
model-labelled. The PostgreSQL source and security were out of scope.

## Method

26 sessions use the Go client (with and without its local cache, and with replies held in flight), `FGET`, `FMGET`, `GET`, `MGET`, `MSET`
and `FCOMMIT` in pipelines, a slow Redis reader, and HTTP. The cluster has 13 or 21 processes in two regions. Budgets are 0.6 to 3 s,
`max_rate` is 60, most caches hold 128 KiB, and the keys are skewed and include three views. Each episode applies a configuration (budgets,
bypass form and bandwidth, cache size), and then overlaps two to four faults: every `freshpath fault` action, and old disk copies.

Each transaction also writes a marker key. After a restart that keeps only the source's disks, the markers' versions give every commit
index, so the checker knows the exact state at each index and needs no search for a linearization.

A frozen process must not look like a violation. So an acknowledgement counts from when its client saw it, and an age from the request's
start or from `MeasuredAt`. That alone says nothing about a slow reader, so the Redis client also notes when it last found its socket
empty: any later byte arrived after that time. The two rules about delivery time skip, and count, a failure that overlaps a pause of that
cache or a stall of the recorder.

## Findings

Each is fixed and has a regression test.

| wrong answer | found by | test |
| --- | --- | --- |
| While a catch-up had released its lock, a fill took a value from the bypass window that the stream had already replaced. It stayed fresh until the key's next write. | Reading | `TestWindowDoesNotFillValueThatCatchUpHasReplaced` |
| A cache on an empty or old disk served with its file's budget if the 500 ms refresh at its start failed: `fresh` at an age of 5.7 s, under a confirmed budget of 2 s. | Reading; seed 5 | `TestEmptyCacheRefusesUntilItHasTheSettings` |
| The local cache kept the old budget, past the documented 2 s, while every cache was down: 4 stale answers. | Seed 5 | `TestLocalCacheStopsWithoutConfirmedBudgets` |
| After a view's definition changed, `If-None-Match` got 304 for the old row, which had the same version. | Reading | `TestViewRowIsNeverRevalidated` |
| `Commit` returned `ErrInvalid`, "nothing written", from a retry while an earlier attempt could still commit. | Reading | `TestCommitRetriesWithOneIDAndReportsWeakestOutcome` |
| Overlapping requests of one browser replaced each other's session cookie, and lost floors. | Reading | `TestOverlappingRequestsKeepEveryFloor` |

Four of the six need a change of the configuration. The recorder did not hit the first in ten seeds: it takes a segment of over 256 changes
that overtakes the window, and a miss between two of its chunks.

For the second, a longer refresh was rejected: any timeout fails behind a slower link, and none keeps the port closed. Requiring a
*current* upstream would stop a restarted cache during a source outage. So a node vouches for its settings only once it has them from the
source or from a node that vouches. The fix of the third costs availability: the local cache no longer answers through an outage of all caches.

## Counts

`go test ./test/audit -run TestPromises -v -seed S -seed-count 5 -duration 1m`, two at a time on six cores that other work overloaded.

| | before the fixes: seeds 2-6, 11-15 | after: seeds 1-5, and 21-25 with `-pause 3ms` |
| --- | --- | --- |
| Acknowledged commits | 31,893 | 6,237 |
| Fresh answers | 1,736,473 | 361,736 |
| Seeds with a violation | 1 | 0 |
| Stalls of the recorder over 50 ms | 967 | 2,928 |
| Replies after 3 s that a pause or a stall excused | 536 | 2,309 |
| Expired deliveries that one excused | 0 | 0 |

The checker can fail. `TestCheckerReportsEachViolation` alters a valid record in 24 ways, and the negative controls, at seed 11, gave:

| `FRESHPATH_NEGATIVE_CONTROL` | violations |
| --- | --- |
| `unguarded-fills` | 145 wrong values, 12 of connection order, 4 stale answers |
| `age-from-receive-time` | 776 understated ages, 4 stale answers |
| `age-from-wall-clock` | None at first, because the run skewed only one cache, in the harmless direction. With every role skewed: 6,731 understated ages, 2,583 stale answers |
| `no-escalation-cap` | 62 windows over the cap |

## Changed tests since v0.1.0

- **The late-return rule** of `internal/testing/history` now counts a late return only if an answer had by then passed its budget or label. What it
  stopped counting breaks no promise, and the check at `MeasuredAt` is unchanged, so it is as strict about the promises. Both versions
  excuse one such read in 10,000 without evidence that the caller was suspended.
- **`TestRowCacheKeepsHotRowWithinItsLimit`** lost its lower bound on the cache's use, which is no promise.
- **The follower tests** use a budget of 4 s instead of 2 s, but ejection still follows the 2 s path, and one deadline fell from 3 s to 500 ms.
- **`TestWaitsOutFullDisk`** and **`TestViewsBypassLaggingReplicas`** follow changed behaviour, and keep their checks of refusals and ages.
- The model check keeps its two default bounds and gains a third. No other limit, timing or seed was loosened.

## Not covered

Peak load, power loss, membership changes, a lowered `max_rate`, RESP3, `MULTI`, single-key `SET`, `PUT` and `DELETE`, and the control
`trust-old-disk`. HTTP ages count from the request's start, so the recorder does not check the last hop of HTTP. The bound of 3 s for a reply
has weak evidence, because the recorder stalled so often.

## Second audit

Another model that wrote none of the product read the changes after 1dd03e4. The recorder now sends `WROTE` and `wrote` in place of floors
that it derived itself, sends expired attempts and values of 9 KiB, and reaches the bypass relays with `-caches`.

| seeds of 40 to 60 s, on two to five overloaded cores | during the changes: 9101-9103, 9121, 9122, 9131, 9141 (`-race`), 9151, 9152 | at c89aa7b: 9201-9204 |
| --- | --- | --- |
| Acknowledged commits | 21,041 | 4,024 |
| Fresh answers | 1,091,880 | 222,684 |
| Violations | 0 | 0 |
| Stalls of the recorder over 50 ms | 1,651 | 530 |
| Replies after 3 s that a pause or a stall excused | 614 | 169 |
| Expired deliveries that one excused | 0 | 0 |

At seed 9111, `unguarded-fills` gave 49 violations, `age-from-receive-time` 191 and `no-escalation-cap` 178. A build that ignored
`WROTE`, `wrote` and `EXPIRES` gave 2,418 answers below their floor and 47 expired attempts that wrote.

Reading found one fault: a Redis connection stopped with complete commands in its buffer if its full queue shrank between two jobs of one
read (`TestParsingResumesIfFullQueueShrinksBeforeLastJob`). The recorder's pipelines of 12 commands never fill that queue.
