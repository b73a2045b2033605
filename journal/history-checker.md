# The history checker

## Problem
The promises need a check that shares no code with the product, keeps up with millions of keys a second, and raises no false alarm.
A general linearizability search cannot do the second, and reads here are stale on purpose.

## Design
Every answer names its `as_of`, and every acknowledged write its commit index. So the checker builds each key's timeline from the writes
and looks each answer up: no search. The age needs one binary search in the suffix minimum of the acknowledgement times. Reads are
streamed in 64 lanes, and a session stays in one lane. Measured: 23 M keys/s on 100,000 keys; 8 s and 1.4 GB for a real history of
13 M answers and 1.6 M written rows.

Views are replayed once per transaction into timelines of checksums, so a view read costs what a table read does. Evaluating at each read
was rejected on paper: `best_sellers` would scan a store's orders every time. The replay is incremental, so a property test compares
it with an evaluation from scratch.

Porcupine checks a bounded sample. Each of its operations names the key's previous write, which makes the search linear.

## When does a read return?
1. *At the recorded end.* Right on virtual time. In real time the caller can be suspended between the client's last check and the
   timestamp. In one run of 13 M answers, 99 were older at the end than their label.
2. *100 ms before the end, never before the start.* The guess was that no suspension is longer. Wrong: 13 answers of that run still
   failed. The ten that the report lists belong to two reads in one 340 ms stall of the load process. The tolerance was also loose,
   because a read shorter than 100 ms was checked at its start, which cannot expose a client that omits the round trip.
3. *At the moment that the client reports* (`Result.MeasuredAt`), exactly, with a limit of one read in 10,000 that ends over 100 ms
   later. Chosen. It trusts the client for that moment in those few reads; virtual time still uses option 1 and trusts nothing.

A heartbeat goroutine that records stalls was considered and not built: it cannot see one thread losing its core.

## Data of an earlier run
Aggregates depend on rows that a history never saw. New stores for each run would grow the data with every benchmark. Instead the mix has
a bounded key space (orders are reused), a marker per store holds the largest catalog so far, and the catalog phase deletes the surplus.
From then on the history determines everything: 130 of 13 M answers were not determined, and 100 of the reads are of the markers themselves.

## Unknown outcomes
A request ID chosen by the generator would make every commit in an outage unknown, since the source cannot tell a first attempt. So the
client's own retries run for 30 s, and the checker resolves the rest from reads. In an overloaded run, reads resolved 232 of 274.

## Late returns on a starved machine
Option 3 rejected a correct run on a busy machine: 127 of 132,928 reads ended over 100 ms after their ages were measured, all far inside their
budgets. A late read now counts against the limit only if, 100 ms before its end, a fresh answer was past its budget or a degraded one past its
label. The check at the measured moment is unchanged.

## A delete of an inherited absence
A run on 827 nodes with `--no-catalog` was rejected for 1,293 answers. The one example that was seen was a card with the right value and an earlier version than expected. The history was lost with the machines.
Without a catalog the checker does not know that a stock row is absent, so it took a delete that changed nothing for the card's last change. On one machine, with the stock rows deleted beforehand,
that gave 48 reports of the same form. The checker now allows the card's previous version when the first recorded write of its stock is a delete, and accepts that history.
A model-labelled review found that the first fix allowed any version. That the other 1,292 had this cause is an inference.

## The rebuild again, on 263 nodes
The run was repeated at 8b1d41e on 8 cores of an AMD EPYC guest. Without load, 827 nodes saturated those and were not ready after 2 minutes, nor 419 after 1. So it had 6 shards: 5 members, 6 gateways,
60 replicas, 12 builders and 180 caches, in regions 30, 60 and 80 ms apart, with one generator and no TLS. `localcluster.Start` ran the unchanged program with `DiskBytes` of 192 MiB, for which `cluster up` has no flag.
A cache had 1 MiB, and `storage.cache_memory` was 32 MiB.

```sh
load="freshpath load --dir D --keys 100000 --read-rate 1500 --write-rate 1000 --sample-period 250ms"    # run 2
$load --catalog-rate 5000 --duration 60s --history first.history
$load --no-catalog --step 50s:feed-rate=4000 --duration 130s --history second.history &
sleep 52; freshpath fault --dir D restart --wipe replica-r1-0,source-r2-0    # then SIGSTOP and SIGCONT for 55 s: 2 ms of every 400
wait; freshpath check second.history
freshpath check --clock-uncertainty 1ms first.history second.history
```

Before runs 3 and 4, which shared a cluster, a recorded client deleted every stock row, to provoke the defect. Run 4's writes fell to 300/s with the feed. The old checker is that of ba45813's parent, patched to print every violation.

| run | reads/s, writes/s, duration | answers | violations: old checker | current | with the earlier histories | head and member current, after the slowdown |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 300, 300, 150 s | 539,222 | 1 | 0 | 0 | 1.5 and 2.6 s |
| 2 | 1,500, 1,000, 130 s | 2,055,253 | 22 | 0 | 0 | 10.8 and 4.3 s |
| 3 | 600, 300, 140 s | 932,057 | 5 | 0 | 0 | 1.4 and 1.4 s |
| 4 | 1,500, 1,000, 170 s | 2,660,569 | 45 | 0 | 0 | 1.2 and 1.4 s |

- **All 73 rejections are the defect.** A separate script replayed the writes for each. The card has the right checksum, its stock was absent when the run began, and the expected version is the run's first write of that stock, a delete.
- **With the earlier histories** both checkers pass, and leave 103 to 132 answers undetermined. Of those, 100 to 103 precede the catalog. The other 28 and 32, in runs 1 and 2, match writes with an unknown outcome.
  Those two runs had 99.5 and 99.2% fresh reads, and the others 100%. The cause was not traced.
- **A card's version can be later than its last change.** The script found no wrong value in all 1,073,402 card answers, but such a version in 15,667, of which 5 are among the 73. A cache counts an absent stock as valid from the last delete in its slot.
  So one value was read with version 118050, and at a later as-of with 117742. The checker allows any version from the last change to the as-of, although the docs define it as the last write.
- **Only runs 3 and 4 had both snapshots open when the slowdown ended,** and by then the leader's change log began after the wipe. In each, two transfers to the member failed before one finished.
  For one, the leader logged `requested index is unavailable due to compaction`. In run 1, at 2 ms of every 667, the member did not even start while it was slowed.

The original 1,293 answers remain unexamined. These runs show that the same procedure produces such rejections, and produced no other kind.
