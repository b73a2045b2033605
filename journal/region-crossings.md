# Which streams cross a region's link

**Problem.** A subscriber took the youngest upstream anywhere. When the link into a region was the cause of a lag, every node added a copy of the changes to it, and the region
[never caught up](bugs/write-burst-cuts-off-region.md). A gateway that lags for a cause of its own must still be left within the tightest budget.

## Design

A node reports in its status and its frames whether it applies what it receives within 200 ms. If so, its lag is that of its upstream, and leaving it for another region gains only what it would gain itself.
Such a node is a *relay* for the nodes after it in the order of layer and name. A subscriber that would cross takes a relay instead, at once, so that it has the changes as soon as the relay does.
A relay whose position stands while another region advances is passed over. A node of an earlier release reports nothing, and is a relay only while it is young.

A member cannot know whether its lag is the link's, so the first gateway tries another region. The link counts as saturated if the gateway's backlog has not halved in 2 s, or if the lagging member overtakes it.
It then returns, and does not cross or change between remote upstreams for 10 to 40 s, or while the member's age falls.

## Options

The figures are from `region_link_test.go`, on virtual time: a member, two gateways, three replicas and six caches behind one link, and a burst of 150% of it for 5 s. Each is the time from the end of the burst until every cache is current.

| design | at 25% of the link | at 45% | at 70% |
| --- | --- | --- | --- |
| The link's own limit | 3.3 s | 4.5 s | 8.3 s |
| Before | 28.8 s, with 12 copies | not current even after its start | the same |
| Relays; both gateways try, and return after 2 s | 8.3 s | 14.2 s | not current after its start |
| Only the first gateway tries | 6.3 s | 10.2 s | over 30 s |
| **Any return without a gain starts the backoff** | 3.8 s | 5.0 s | 9.0 s |

The wrong guess was that a gateway stays on a slow remote stream for 2 s. It returned within 600 ms, because the member looked as young, and crossed again, each time discarding a partial frame.

Never leaving a local gateway that sends frames was not built: it keeps a region on a gateway that lags for a cause of its own.

| fault, at 25% of the link | oldest cache before | now | copies before | now |
| --- | --- | --- | --- | --- |
| Both gateways killed | 0.55 s | 0.50 s | 3 | 2 |
| Both gateways silent | over 25 s | 0.90 s | 10 | 2 |
| Both gateways lag by 3 s | 4.1 s | 1.09 s | 10 | 2 |
| The member lags by 8 s | 9.6 s | 0.99 s | 12 | 2 |
| Gateways and replicas lag, at 5% of the link | 1.20 s | 1.35 s | 10 | 10 |

## Costs

- While a region's gateways are down, its caches follow a replica. That adds the replica's apply time to their age, and their streams to its load.
- While its member is down, a region's second gateway follows the first.
- A relay that stands still without reporting a cause is left 0.75 or 1.5 s later than before.
- During a backoff, such a relay is left only after 5 to 20 s ([why](recovery-load.md#reads-of-a-lagging-region)).
- Gateways whose own paths to every upstream are slow, but deliver, look like a slow link. Their subscribers stay with them.
