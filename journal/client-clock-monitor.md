# How a client notices a frozen cache

## Problem

A cache that was [frozen while cut off](bugs/known-8-frozen-cache.md) cannot know it. A client that has read from it before can, because its own clock kept running.

## Options

| option | result |
| --- | --- |
| Compare the as-of and the age with those of an earlier reply | Rejected on paper. An idle source confirms one index for ever, so a healthy cache gives the same two replies as a frozen one. |
| Read the clock in a further call | Rejected on paper. It doubles the latency of a client that reads seldom. |
| A `freshness.Link` for each cache | Rejected on paper. It needs a lock for each reply, and replies in order. |
| A reading of the clock in each reply, compared with an immutable reference | Chosen. The field is optional, so earlier clients skip it, and the replies of earlier caches change no age. |

The reading has a random ID for each process, so a restart begins a new reference. A reference is replaced at most every 100 ms, and never by a late reply:
one whose request was open during the freeze would hide it. Each freeze is added only to the ages that reach back to its detection.

Python and TypeScript ask for the reading with the option `WITHCLOCK`. An earlier cache rejects that, so `FDESCRIBE` offers it only from cluster version 5.
They keep a reference for each ID, because a load balancer can hide which cache has answered.

## Cost

A reply grows by 18 bytes. `BenchmarkDecodeResponse` took 62 to 77 ns without the reading and 113 to 131 ns with it, in three runs on a shared machine, without an allocation.

The client cannot tell when between two replies the freeze was. It therefore adds it to the first watermark after it, even if the cache has recovered, and can refuse that one.
A freeze of less than a round trip plus 0.8% of the time since the last read is within the drift bound, and is missed.
Python and TypeScript miss up to 10%, because [a time daemon can slew their clocks](bugs/slewed-client-refuses-healthy-reads.md).
