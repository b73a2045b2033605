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
