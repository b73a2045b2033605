# The first second after a source outage

## Problem
At peak, `scenario outage` was 64 to 97% fresh in the second second after the first watermark, and fetched 14 to 36% of the resident entries above the calm share.
At that watermark about 39,000 held writes commit within 300 ms, so every stream lags briefly, and each remedy for lag adds to the load.

## Changes
One run each unless noted, on 27 cores. The write path and the client became cheaper between the second and third rows, so that step is not this change's alone.

| change | fresh, 1 to 2 s | refills |
| --- | --- | --- |
| Before | 63.6% | 14.1% above the calm share |
| The generator's heap no longer grows by 1.6 GB during the outage | not run alone | |
| No bypass window while the source returns; before, 22 MiB/s carried the backlog a second time | 100% | 2.6% |
| No refill or escalation of a resident key while the source returns | 100% | 0.29% |

The 2.6% came from the time between one replica's first watermark and that of the cache's own stream: the survey then showed a young upstream, and each
read of an expired entry fetched it. Those reads are now refused for that time, about 100 ms more after 20 s. Holding them instead was rejected by
arithmetic: 60,000 reads a second for 200 ms exceed the 4,096 that a connection may have waiting.

| signal for "the source returns" | outcome |
| --- | --- |
| No member is reachable | Rejected by reasoning: a link with a round trip of a second counts as unreachable, and a bypass stream still helps there. |
| A majority answers and none is current yet | Rejected by reasoning: an overloaded source can stay so, and would never get a window. |
| **That state within 5 s of "unreachable", unless a window was ahead of the stream** | Chosen (`TestReturningSourceGetsNoExtraLoadUnlessReplicasStillLag`). |
