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
After the first failure, goodput stays at a third to two thirds for 10 s or more, also at a share at which another run served the whole load. These clients had no standby connections yet; that cause was not isolated.

Tests: TestPausesProlongNoOverloadIfRefusalsSaveLittle, TestCostlyLookupsGetNoAllowance and TestBacklogSpacesHandshakes.
