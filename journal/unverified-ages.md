# Ages that may omit a freeze

## Problem

A node cannot know whether an upstream's clock stood still before it first read that clock. It estimated that from a second node and from wall clocks, and
[each rule left a case](bugs/frozen-upstream-understates-age.md) in which a cache answered fresh past its budget.

## Options

| option | result |
| --- | --- |
| A second node and wall clocks | Built earlier. Two upstreams that froze together, after a step of a wall clock, defeated both. |
| Ignore such watermarks | Tried earlier. A node that starts in a source outage has no age, and refuses its degrade paths. |
| Mark the age as unverified, in the lowest bit of its moment | Rejected on paper. Each comparison that takes a younger moment for a better one would need a further test. |
| Mark it by an offset that puts it below every verified moment | Chosen. The maximum of a snapshot prefers a verified age, and the hit path's one comparison excludes an unverified one. |

A label uses a verified age while that is within `max_stale`, although it can be much too high. An unverified watermark is ignored while it is under 1 s old,
so that a node which starts in a healthy cluster labels no answer.

A model-labelled review of the other ways in which an age arrives found two more cases:

- A fill from before the window counted with the replica's own age. It now counts with the cache's watermark of that index, or is unverified.
- A member that was frozen while cut off from its peers understated the age of an escalation. It now compares its clock with its caller's.

The first version lost each unverified watermark at a relay's subscriber, whose queue merged it with the verified one of the frame before.
It also gave such an answer a budget of zero, to end its TTL. That budget outlived the unverified age in a snapshot across caches, whose keys then had
two labels in 18 of 200 simulation seeds. The TTL now follows the label.
And it deleted the wall times with the second node. A restarted cache then labeled an answer with 4.7 s, 8.6 s after the write, where cd0fa5f had the true age. Wall times now limit unverified ages only.

## Cost

During a source outage, a cache that has restarted counts its downtime as age, so a tight path is refused earlier than on its siblings. Without a saved watermark it refuses every path.
Unverified ages first labeled degraded answers there, and [omitted a freeze](bugs/unverified-age-labels-answer.md). Now a replica's age [labels a miss only on PostgreSQL](bugs/frozen-replica-labels-miss.md),
and [a stream's never does](bugs/new-cache-refuses-lagging-view.md).
