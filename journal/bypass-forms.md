# Bypass with values or with hashes

## Problem
When every replica lags, a cache can subscribe to the source for the changes themselves, or only for proof of which keys changed.

## Measurements
`freshpath scenario NAME --scale 0.1 --duration 8s`: replicas 8 s behind, `max_rate` 2.5% of the keys read, whole requests, one run each,
side by side on one machine.

| form | order status | prices | stock | `best_sellers` | order status p99 | escalations/s | bypass MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| off | 12.5% | 26.8% | 97.3% | 95.2% | | 2,179 | 0 |
| hashes | 23.3% | 70.8% | 98.4% | 100% | 86 ms | 2,124 | 1.6 |
| **values** | 100% | 100% | 100% | 100% | 11 ms | 5 | 2.4 |

figures-0b00a3f/README.md has the figures at peak. A simulation of single keys had predicted 84-99.8% for hashes. Here a request has 10 keys and the hot keys are also
written, so nearly every request has a changed key. Each change of a hot key costs a token in each region, and an escalated value soon falls below
the floors. Hashes save only a third of the bytes, because view builders need values either way.

So `auto` starts with values and leaves them late.

## What failed
| attempt | result | replaced by |
| --- | --- | --- |
| Keep the window's values in its change log, 32 MiB | By arithmetic, 60 s of orders at peak are about 66 MB, so older changes would escalate. A lookup also scanned a whole frame under the writer lock. | An entry table with the last value of each key (`TestWindowKeepsLastValueOfEachKey`). With 60 s of lag at peak: 4 escalations/s. |
| Stamp answers from a window of hashes on every path | Stock was 53.6% fresh, worse than the 98.5% without any bypass: the stamps raised every session's floor past the replicas. | The stream's stamp while that is within the budget: 98.4%. |
| Switch to hashes as soon as a window is 500 ms old and not improving | A short backlog, or a slow processor, then costs 5 s at the figures for hashes. | Half of the path's budget, and older than a second earlier (`TestAutoFormKeepsValuesThroughShortBacklog`). |
| Count consecutive checks that found the window older | Behind a narrow link a frame takes longer than a check, and the age is unknown until the backlog is through. The budget ran out first. | A deadline for the first watermark. |
| Rank a bypass stream by its tables | A view with a budget of 10 minutes over `order` ranked with order status. | The request carries the subscriber's budget. |

## Catching up
When a lag of 60 s ended at peak, half of the reads of the next 10 s were refused. The profile of that run was not kept. At 10% of peak the read p99 of that
second was 70 ms, a round trip to another region: streams and fills moved to whichever replica caught up first. Four changes followed:
a stream stays with a local upstream that is catching up, fills under a window go to the stream's upstream, 128 fills may be in flight instead of 32, and the
catch-up releases the writer lock every 256 changes.
The run at peak has not been repeated since. Releasing the lock first gave a wrong answer: between two chunks, a miss was filled with the window's value although
the segment had already replaced it. A window now fills only if the key's hash bucket has no later change (`TestWindowDoesNotFillValueThatCatchUpHasReplaced`).

## Pacing the catch-up
Replicas caught up at about 13 times the commit rate, although windows already served every read. `freshpath scenario lag --scale 0.7 --duration 20s`,
one run each, both 100% fresh:

| | worst second's read p99 | its write p99 | until bypass ends |
| --- | --- | --- | --- |
| full speed | 222 ms | 324 ms | 4 s |
| **3 times the commit rate** | 36 ms | 213 ms | 9 s |

At peak the 18 nodes overload one 32-core machine even when calm (63% fresh in the paced run), so that run says nothing about pacing.

| signal for pacing | outcome |
| --- | --- |
| Bypass is enabled | Rejected by reasoning: with a failed window, reads would be refused for longer. |
| **Every subscriber reports current windows with values, in its probes** | Chosen. A replica without subscribers, as after a restart, is not paced. |
| Measure the rate from the applied watermarks | Rejected by reasoning: a backlog carries only the upstream's newest watermark. |
| Sample the rate in the applier | It read zero while a full queue kept the receiver from reading. The receiver samples it now. |

## A member without tokens
A member is current within a second of its start, but has no tokens for up to 5 s. In simulation seed 3 a view builder waited 2 s for its
ticket, twice, beside healthy replicas. After 150 ms a follower now considers the other candidates (`TestSlowTicketDoesNotDelayOtherCandidates`).
A shorter timeout was rejected by reasoning: a small cap or a slow link needs the long one.
