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

## The far region, with gateways
On 101 nodes the near regions were young 0.1 to 0.3 s after the first member, and the far one after 0.6 to 1.9 s. Its member was young after 0.3 s. But by then its gateways, and
some caches, had found a young node in another region. A new connection there takes five round trips and TCP's slow start, and a stream in a catch-up does not return.

A stream that has been old for longer than the tightest budget now stays in its region for one lag threshold after the first candidate recovers, and polls quickly again.
That reuses the rule for a local upstream that is catching up. A leader change is too short to trigger it. The first guess, a backoff of the dials, was not the cause here.

That was not enough: 1 to 2 s after the first watermark, five outages were 83.5, 89.5, 99.8, 99.9 and 99.997% fresh. In the bad ones the far member itself took up to 5 s, and so did any
stream into its region. About 13,000 waiting writes commit in the first second, and cross connections that have just been opened. Cubic in place of BBR gave 85 to 92%.

A subscriber in a catch-up only got its upstream's newest watermark, which takes effect after the whole burst. It therefore kept the outage's age while its true lag was under a second.
Each frame of a catch-up is now followed by the youngest watermark that its position has reached. Gateways no longer wait for their region.
