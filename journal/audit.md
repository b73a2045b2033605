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
  stopped counting is [at most 100 ms past its budget](#review-of-the-loosened-tests), and the check at `MeasuredAt` is unchanged. Both versions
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

## Third audit

A third model that wrote none of the product read the redesign after c8f533c: the window, snapshots, gateways, streams, escalation and commit
deadlines. It found no wrong answer.

### The promises and their checks

| promise | check |
| --- | --- |
| P1 to P5; a value is the state at its as-of; labels, the delivery reserve and `s-maxage` | The rules above, now on 1 to 3 shards and 0 to 2 gateways a region, which lag, pause, die, and are delayed and cut off |
| P6: one as-of for each table, or for a whole snapshot | Go, its local cache, `FMGET` and HTTP |
| P6: `MGET` and `MULTI` are atomic | The values must have been one state of the model |
| A refusal has a code; a real floor is never `invalid_floor` | Every refusal of every interface |
| An impossible floor gets no answer, and in health costs no escalation | 0.3% of reads; `TestImpossibleFloorCostsNoEscalation` |
| A write is ordered within 2 s of reaching the host, or never | Every RESP and HTTP commit |
| Conditions, connection order, request IDs and their reuse, `EXPIRES`, `UNAVAILABLE` writes nothing, a reply within 3 s | Every transaction and command |
| Not in the recorder | PostgreSQL, row failures, security, Python and TypeScript, size limits, `max_bypass_bandwidth`, token weights, speed targets |

| `-duration 70s`, on 32 overloaded cores | seeds 31100-31111 | after the last fix: 31200-31207, and 31211 with `-race` |
| --- | --- | --- |
| Acknowledged commits | 123,952 | 128,116 |
| Fresh answers | 6,147,960 | 6,299,124 |
| Groups checked for P6 | 1,028,071 | 1,069,118 |
| Refusal codes checked | 698,280 | 797,359 |
| Violations | 0 | 0 |
| Replies after 3 s that a pause or a stall excused | 122 | 188 |

At seed 31102, `mixed-snapshots` gave 13,299 mixed groups and 82 mixed `MGET` or `MULTI` replies. A build that ignored the wait in the socket
gave 3 late writes. Only about two writes of a seed wait that long in a paused cache, so that rule has little evidence.

### Findings

| fault, now fixed | test |
| --- | --- |
| A read that joined a fill in flight inherited its sender's timeout. In a healthy cluster it then escalated, or was refused. | `TestShortTimeoutFailsNoReadThatSharesItsFill` |
| After a fill that outlasted the budget, a read kept the watermark from before it, and was refused although the stream was current. | `TestAnswerThatAgedDuringItsFillIsRenewed` |
| A floor waited 500 ms for a stalled builder before the row was computed from its inputs. It now waits 150 ms; the old design took under 41 ms. | `TestFloorAheadOfStalledBuilderIsMetFromInputs` |
| A starting cache refused HTTP requests in plain text, without a code (three of the seeds 31002-31004 and 31008). | `TestStartingCacheRefusesWithCodes` |

Two remain:

- A pipeline of 300 KB or more to a paused cache keeps its end in the client's kernel. If the client repeats the last `SET` elsewhere and leaves
  the connection open, that `SET` later overwrites a newer one (6 of 6; 0 of 6 after a close). Letting input inherit the wait until the socket is idle
  would refuse the whole rest of a feed after one stall, so clients must close the connection.
- A miss on a view that builders maintain waits 800 ms for builders that answer no read before it is computed from its inputs. The old design took under 20 ms.

### Changed tests since c8f533c

| looser or lost | now |
| --- | --- |
| `TestFillInterleavings` lost the entries that are ahead of the stream, which escalations still create. It and the model test passed without that guard of P2. | `TestEscalatedEntryIgnoresOlderChanges` |
| The deleted bypass tests included a gap under a resident entry, and reads in the middle of a segment. | `TestGapInStreamRenewsNoEntry`, `TestHitsDuringSegmentSeeWholeTransactions`, `TestSnapshotsMatchModelAcrossShards` |
| `TestTokensFollowDemand` got smaller reads. With the original 180 keys it fails: 5,364 keys/s against 5,415. One member answers a whole read, which strands tokens. | Restored, later with its original limit |
| `TestOnlyLastingBacklogIsShed` was deleted, and `AdmitBacklog` had no test of what it admits. | Restored for today's interval, which is shorter than the old 900 ms |
| `TestFollowerKeepsUpstreamWhenAllLag` excludes upstreams that stop at different positions. | A second test allows exactly one switch and one return |
| The tests of stalled and silent builders, and of a lagging feed's rate in a large fleet, were deleted. | Restored; the first two with the latencies above |
| The view oracle is stricter about failures, but the check for changes without effect no longer saw them. | Restored |
| `TestFeedGetsBackPressure` expects `UNAVAILABLE` from a slow source where it expected `OK`. | Restored later ([write flow control](write-flow-control.md)) |
| An overload refusal may take 100 ms instead of none, hedges are 10% instead of 5%, and a builder with bypass off no longer falls back to the source. | Left: each follows the design. The first is now 30 ms |
| No test covers the spacing of a large fleet's batches, a hot key that fills the window, or escalations at a source's return. | The first mechanism was deleted. The others were restored later: `TestHotKeyDoesNotFillTheWindow`, which [failed](bugs/hot-key-fills-window.md), and `TestReturningSourceGetsEachKeyAtMostOnceAndNoneAfterItsWatermark` |

`TestReducedRateVoidsHeldTokens` has smaller reads but is as strict: it fails if tokens are not voided.

## Fourth audit

A fourth model that wrote none of the product read the changes from 1dc569c to 4258420, and ran the recorder again. The review is model-labelled.
It found no violation of P1 to P6. That model also wrote the three fixes below, and no other has reviewed them.

| `-duration 70s`, on 12 to 16 shared cores | 4258420, seeds 32000-32011 | e8f31df, 32100-32107 | 24df112, after the last fix: 32200-32203, and 32005 three times |
| --- | --- | --- | --- |
| Acknowledged commits | 182,682 | 110,940 | 106,109 |
| Fresh answers | 7,157,045 | 4,375,903 | 4,127,671 |
| Groups checked for P6 | 1,189,943 | 730,146 | 682,170 |
| Refusal codes checked | 691,253 | 442,870 | 281,748 |
| Violations of P1 to P6 | 0 | 0 | 0 |
| Replies after 3 s without an excuse | 5, at seed 32005 | 0 | 0 |
| Replies after 3 s that a pause or a stall excused | 157 | 242 | 76 |

| fault, now fixed | test |
| --- | --- |
| With slow replicas, Redis replies took up to 3.4 s. A pipelined read that is repeated can join a fill that outlasts its deadline. It is now abandoned at 2.85 s. The record does not show the cause; the test reproduces this one. | `TestRepeatThatJoinsSlowFillIsAnsweredInTime` |
| Pacing by an equal share held one busy cache behind gateways to 1,900 to 3,100 keys/s of a cap of 6,000. Offered 5,000, it got 2,900. A cache may now also send 1.25 times its own rate of answers, and gets about 5,500 and 5,000. Under an even load the gateway refuses 6,800 keys/s instead of 6,600; factors of 1.5 and 2 gave 7,400 and 9,200. All on virtual time. | `TestBusyCacheBehindGatewaysUsesSharesOfIdleCaches` |
| A Go caller that waited for another's failed refresh of the routes got `ErrInvalid` for a new table. | `TestFailedRefreshDoesNotMakeNewViewInvalid` |

Inside a cache, a read that shared a fill ended with it, up to 800 ms after its own deadline. That was fixed later
(`TestReadEndsAtItsOwnDeadline`), so a repeated read is no longer abandoned.

| changed test | weaker? |
| --- | --- |
| `TestFixedSetOfCallersWaitsAndIsNotRefused` uses one cache instead of three. | Yes. With three it fails 3 of 10 runs ([admission](admission.md#what-remains)). Restored later. |
| `TestOverloadKeepsGoodputAndShortDelayAndEnds` lost the load of 1.05. | Yes. Its p99 is 49 ms against the old limit of 30 ms. The case came back with 50 ms, and later with 30 ms. The limits of goodput and of the load of 10 are stricter than before. |
| The overload tests exclude their first second, or first ten stalls. | Yes, as the grace period requires. That part now has a limit of 1 s in each. Its goodput, 60% with 500 clients, has none. Restored later, except for the p99 of refusals. |
| `TestTwiceTheCapacityKeepsGoodput` ran 8 s instead of 20 s. | Restored. |
| `TestClientsThatNeverReadHoldBoundedMemory` adds clients until one is dropped. | Its memory limit is the same, under more load. It no longer shows that one of the first 200 is dropped: without the addition, none was in 2 minutes. Restored later, after a round that fills the cache. |
| The Python and TypeScript snapshot tests lost a key. | No. Their cluster has no such table. |
| 4233fe3, d43cb29 and 52df6d5 | They loosen no test. The new `TestFeedBeyondCapacity` allows saturated caches 6 times the calm write p99, against a target of 2. It [now allows 2](write-flow-control.md). |

## Fifth audit

A fifth model that wrote none of the product read the changes from 880b63d to f2eba70, and ran the recorder with the
[checks above](#the-promises-and-their-checks). The review is model-labelled. That model also wrote the two fixes.

| fault, found by reading and now fixed | test |
| --- | --- |
| A wrong answer. A chunk of a join's fan-out of over 4,096 rows took a pooled evaluator, with the fields that a read had extracted from a row that was since overwritten in place. The builder streamed 14 for 1400. | `TestFanOutUsesNoFieldOfEarlierRead` |
| Merged updates took the younger age of a repeated watermark, which bypassed a guard against an upstream's frozen clock. | `TestMergedUpdatesNeverMakeWatermarkYounger` |

The first version of the first test passed without the fix, because only the last chunk got that evaluator. It now fails 5 of 5 runs without it.

| six seeds at a time on 13 cores, one with `-race` | before the fixes, 60 s: 33000-33005 | 35b23f3, after them, 40 s: 33100-33104, 33106 |
| --- | --- | --- |
| Acknowledged commits | 44,557 | 30,806 |
| Fresh answers | 1,972,506 | 1,332,509 |
| Groups checked for P6 | 328,363 | 223,202 |
| Refusal codes checked | 275,185 | 320,545 |
| Violations | 0 | 0 |
| Replies after 3 s that a pause or a stall excused | 40 | 143 |

Four of the later seeds ran with `-pinning`, which adds values of 65 KiB and caches that can hold them. The pins were not counted.
At seed 33006, `unguarded-fills` gave 2,475 violations. The recorder's transactions are too small for the chunks of views and the bulk path
of storage, and it offers no sustained overload and has no PostgreSQL. Those parts were only read.

No disk format changed. Views over PostgreSQL columns have a new fingerprint. The node protocol is at 3, and the last release has 2.

| changed test | weaker? |
| --- | --- |
| `TestTwiceTheCapacityKeepsGoodput` | Its first second counts again, but refusals in it may take 1 s instead of 50 ms, because they are deferred first. |
| `TestLagSlowsBulkFeed` | Yes. At an age of 750 ms it lost its lower bound of 53,000 rows/s, because the limit now falls while a lag lasts. It gained a check of the recovery. |
| `TestFeedOfResizedRowsKeepsSmallRows` | It allows evictions, since large rows are now admitted. A new test requires 20,000 small rows to stay. |
| `TestOverloadKeepsGoodputAndShortDelayAndEnds` | No. The load of 1.1 has 30 ms with its first second, and still 10 ms without. |
| `TestRepeatThatJoinsSlowFillIsAnsweredInTime` | No. Its fake now keeps the deadline, which `TestReadEndsAtItsOwnDeadline` requires of the cache. |
| The lag scenarios require loose paths to be fresh "without writers". | Yes. They now omit a session that wrote to the path at any time in the phase, where the limit was the lag plus 1 s. The share of all reads is printed too. |
| The busiest cache of the hot store | Its limit has a new formula, which the audit did not compare with the old one by a run. |
| A simulated slowdown ends for the work under way. | No limit changed. A slowdown now ends within 1 s of its repair. |

The generator counts a dropped request as refused, but gives it no latency, so percentiles are too low in a phase with drops. A saturated
generator is a closed loop of 2,048 requests a stream; its lateness counts as latency and is printed.

A sixth model later read both fixes (model-labelled). It found the first complete. The second misses watermarks A, B and A again, from two upstreams, that are merged into one update. That needs a frozen clock upstream, and is not fixed.

## Review of the loosened tests

This is a model-labelled review, by a model that wrote none of these tests. Only the checker's two rules can excuse a broken promise.

| loosening | what it excuses |
| --- | --- |
| The late-return rule | A broken P2 if t is the recorded return, as in the original requirements; none if t is `MeasuredAt`, as in the documents. Take a price with a budget of 5 s that is overwritten at 2 ms and measured at 500 ms. A return at 5.1 s passes, which the earlier rule rejected. A return at 9.9 s passes both rules beside 10,000 other reads. The simulation checks every read at its return. |
| A card's previous version | A wrong version, but no wrong value or age. A price is set at index 100, a read finds an inherited stock row, and 110 deletes it. The card at 110 passes with version 100, although that read proves the change. It takes a delete before the history's known state, as the row's first recorded write. |
| `TestTwiceTheCapacityKeepsGoodput`, hedges | Speed: the first refusals take up to 0.73 s. Hedges of 10% are the documented limit. |
| `TestLagSlowsBulkFeed` | Speed: 41,600 rows/s against the original 53,000. It now requires 35,000. |
| The two tests of the row cache | The hit rate. Both original assertions pass, and are restored. |
| The lag scenarios' exemption of writers, and the hot store's limit | Availability and load. The checker still sees every session, and a violation fails the scenario. |
| Seed 2211 | Availability: the simulator had stretched a slowdown of 1.9 s to 107 s. No check of an answer changed. |
| Refusals and dropped requests on a starved machine | Availability, and the accuracy of percentiles. |

Both rules were then tightened. A late read counts if it was past its budget at its end, and a card keeps its version only if no read has shown the deleted row
(`TestLateReturnCountsOnlyIfItBreaksAPromise`, `TestCardVersionFollowsDeleteOfObservedStock`). The one read in 10,000 stays: a caller that is suspended just before its call returns
cannot be told from one that is suspended just after.

`TestHotKeyDoesNotFillTheWindow` is stricter than its original, and fails without the compaction.
`TestReturningSourceGetsEachKeyAtMostOnceAndNoneAfterItsWatermark` is weaker. The original allowed no escalation while the source returned, and the cache
now sends one for each expired key that is read: 50 of 50. The cap bounds them, so that is load and no broken promise.
