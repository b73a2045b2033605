# Refusals that save nothing

## Problem
In a [rehearsal on two shards](fleet-through-failures.md), 4 to 8% of the reads failed for 10 s, twice, when one shard's machines neared their capacity. The counters of those machines showed two causes (a model-labelled find).

- **A refusal cost as much as an answer.** One machine, of which the hypervisor withheld half, answered 3,700 reads a second and shed 10,900, at 86 µs each. An answer in health cost 85 to 97 µs.
  Each request has a packet to itself, so the lookup that a refusal omits is a fifth of the work. The pauses alone made most reads wait over 10 ms, so the overload never ended.
- **Handshakes took the rest.** The excess made clients dial other regions. At 700 to 2,100 handshakes a second, a machine's processor time rose from 1.2 to 2.1 cores.
  Handshakes already waited for an idle thread, but a second thread is idle while one event loop, or the whole machine, is saturated.

## Changes
1. The controller measures the lookups. While those of all offered reads would take under a third of a thread, the first read of an input may wait 100 ms more before it counts as late.
   Further reads of the same input, large reads and pipelines keep the limit of 10 ms, because their refusal saves most of their cost.
2. While a queue stands, the clients' listener starts at most 100 handshakes a second.
3. The first 30 ms of that wait cause no excess either. Otherwise equally slow caches move reads to each other, and clients dial them all.

## Measurements
Six TLS caches in three regions served 30,000 reads/s to 1,500 clients that had just started, on 32 quiet cores. `fault slow cache SHARE --period 60ms` changed their share every 8 s.
Each cell is the share of fresh reads in the last 4 s of a step, in three alternating runs. Changes 1 and 2 were not measured apart.

| share of the time | before | changes 1 and 2 |
| --- | --- | --- |
| 20% | 13, 10, 11% | 58, 58, 54% |
| 12% | 12, 7, 11% | 45, 32, 31% |
| 7% | 9, 5, 9% | 60, 46, 19% |
| 20% again | 17, 14, 17% | 99.9, 86, 43% |

| share of the time | changes 1 and 2 | and change 3 |
| --- | --- | --- |
| 30% | 78, 85, 93% | 66, 100, 100% |
| 20% | 69, 70, 68% | 56, 58, 88% |
| 12% | 68, 73, 76% | 72, 48, 33% |
| 40%, and 10% for two caches | 99.9, 100, 100% | 100, 100, 100% |

The host was contended in the third run of the first table's right column, and in the first pair of the second table.
Change 3 moves the first failure to a higher load. The next steps are worse with it, presumably because the clients' dials then come later.

## Cost
An overloaded cache with many small clients answers after up to 110 ms, where it refused after 10 ms. The median was 30 to 140 ms in those steps, against 4 to 30 ms when it refused nine reads in ten.
A cache that is overloaded needs 10 s to accept 1,000 new clients.

## What remains
After the first failure, goodput stays at a third to two thirds for 10 s or more, also at a share at which another run served the whole load. These clients had no standby connections yet. The next section counts the attempts; no change of the client has ended that state.

Tests: TestPausesProlongNoOverloadIfRefusalsSaveLittle, TestCostlyLookupsGetNoAllowance and TestBacklogSpacesHandshakes.

## Attempts by kind, and changes that were not kept
A temporary build counted the attempts of 300 clients at 6,000 reads/s, on the same six caches and four cores of a busy host (model-labelled).
It opened standby connections at once, except in the first column. All caches had the same share, with a period of 60 ms.
Each column is one window of 3 s, in attempts per 100 reads.

| kind | young clients, collapse at 8% | standby, no shedding at 9% | standby, first shedding at 11% | standby, 9 s later |
| --- | --- | --- | --- | --- |
| free failover of a shed read | 67 | 0 | 4 | 0 |
| charged retry of a shed read | 41 | 0 | 26 | 14 |
| failover from a failed or silent peer | 13 | 0.2 | 1 | 0 |
| hedge | 3 | 12 | 9 | 0 |
| ping | 8 | 7 | 17 | 3 |
| probe of `confirmState` | 5 | 4 | 5 | 6 |
| dial | 2 | 0 | 0 | 0 |
| first attempt moved by `divertExcess` | 2 | 11 | 24 | 0 |
| first attempt moved by an ejection | 7 | 0.1 | 1 | 0 |
| refused by the throttle, unsent | 13 | 0 | 1 | 11 |

`divertsRead` moved at most 0.1%, so this experiment does not show what it does on machines that pause independently.

- Young clients more than double the load with repeated shed reads. A peer without a report counts as having spare capacity, but [ending that gained nothing](#free-failovers-are-not-the-cause).
- With standby connections no kind dominates. The charged retries last longest: a report of shedding blocks them for 1 s, and a small client renews it only every 3 s.
- The same gap lets a report decay by 60 of 128 steps, so equally loaded regions exchange 4 to 24% of their reads.
- Probes cost one request for each standby connection in 3 s. By calculation that is 20% of the reads at the fleet's 3.3 requests/s a connection.

Share of fresh reads in alternating runs of 12 s with standby connections, with 3% of the time for 3 s and then 6%:

| variant | fresh | unchanged, same rounds |
| --- | --- | --- |
| A: a remote peer's excess does not decay, and counts `foreignReadCost` times | 96.7, 90.8, 98.9, 97.8, 98.8, 72.6% | 92.5, 100, (83.0 beside a compiler), 98.9, 100, 98.4% |
| A, and only sampled pings of a node with an excess | 100, 99.4, 95.1% | 96.0, 95.9, 93.7% |
| no `divertExcess` (a bound, not a candidate) | 98.9, 97.0, 98.8% | the same |
| no pings (a bound, not a candidate) | 98.9, 100, 95.7% | the same |

A ended the exchange of reads once the caches shed (0 against 4 to 15%), but it was worse in four of five undisturbed pairs. With one region at 1.5%, both versions served 100% (one run each).
The gain of the second row may thus be noise, or that of the fewer pings, which were not measured alone.
Single runs at a constant share were no better with fewer retries of shed reads: 73% with retries blocked for `stateLifetime`, and 77% with none, against 85%.
The throttle then refused 17 to 24% of the reads, so it should be examined together with them. The unchanged client itself varied from 85 to 100% at one setting, so a gain of a few points needs a quiet host.
The caches used half to four fifths of their share in the runs in which that was measured, so on four cores the pauses and the scheduler may limit them as much as their work does.

## Free failovers are not the cause
`TestSmallClientsProlongNoOverload` shows a prolonged overload on virtual time, as an expected failure. Its caches pause in each 60 ms, and an input costs them three times its lookup.
600 clients send 2.5 reads/s each, which is 80% of the capacity. After 4 s at half of that capacity, 47 to 59% of the next 4 s were answered, and all of them without that trigger.

On real processes, 600 young TLS clients sent 6,000 reads/s to six caches on four cores. Those had 2% of the time for 3 s, and then 9%, at which they served 99.7% without the trigger.
In a run with 300 clients, four of five free failovers went to a peer whose handshake had not ended. They waited for it, for up to the read's timeout, and ended with the handshakes.

| variant | model: answered in the 4 s after the trigger | real: fresh in the 3 s after it | real: fresh in the run of 15 s |
| --- | --- | --- | --- |
| Unchanged | 47 to 59% | 73, 59, 74, 70, 79, 68, 44% | 92, 83, 92, 88, 92, 90, 79% |
| A shed read's failover is free only to a peer that has replied within 1 s | 58% | | |
| A shed read goes only to a connected peer | 50% | 85, 88, 85% | 91, 84, 87% |
| No optional dials | 81% | | |
| Only sampled pings of a node with an excess | 89% | | |
| One probe and one ping for ten reads, for nodes with an excess | 96% | 85, 69, 60, 58% | 95, 89, 82, 82% |
| The same for all nodes | 100% | 75, 93, 93, 70, 89, 72% | 88, 98, 98, 86, 97, 91% |

The variants have one run each in the model. None was kept.

- Without unconnected peers, the same reads are refused earlier, so the whole run gains nothing.
- The model's loop is another one than that of the real runs. Probes were 45% and pings 75% of its reads during the trigger, and pings that timed out closed connections, which were dialed again.
- The last row is the best candidate, but its real runs overlap the unchanged ones. By reasoning, a small client could then neither confirm each remote cache nor notice each silent one when it loses its region. That was not tested.
