# One window that is always on

**Problem.** With every replica 8 s behind, 821 nodes fell to 81% fresh and stayed there after the lag had ended. A lag switched on per-path
windows, relays, surveys, refills and escalations through owners, all at the moment when the fleet had least to spare. `selectStep` had a
cyclomatic complexity of 56. This entry replaces [floors-under-lag](floors-under-lag.md), [fill-leases](fill-leases.md) and
[outage-recovery](outage-recovery.md); [gateways](gateways.md) has the other half of the design.

## The design to beat: eight small fixes

They are the commits 52d7cfd to f93a7b2, kept in history and not in the tree. Three have a reproduction on virtual time (89d951a):

| fix | before | after |
| --- | --- | --- |
| Keep the connection to a slow leader: commits acknowledged in each 5 s after a 4 s stall at 50% load | 0% for 40 s | 34%, then 100% |
| Date an absence from its slot's last delete: escalations in 12 rounds after one own write | 66 | 10 |
| Restart a stalled relay at once: time that its subscribers spend on the source | 11 s | 3.5 s |

The other five (fills stay on shard replicas, grouped fills under lag, a longer owner timeout, retries from the hedge budget, shedding from 128
reads) were measured only together. Reads got no deadline, because that was not small. On 95 nodes and 41 machines, 160,000 requests/s, one run each:

| | small fixes, 8 ms `BatchDelay` | redesign at c694acf, default client |
| --- | --- | --- |
| Calm: fresh, p99 | 96.2%, 557 ms | 98.7%, 983 ms |
| All replicas 8 s behind | 70.3%, 2.57 s | 98.9%, 268 ms |
| Escalations in that lag | 39,851 | 0 |
| A cache machine's cores, calm and lag | 1.91, 2.47 | 2.11, 2.22 |
| Sockets of a source member | 261 | 43 |

Both were at or past their capacity, with two scheduler threads a cache ([scheduler-threads](scheduler-threads.md)). The small fixes removed the
failure to recover, but a lag still cost a third of the goodput. The redesign stays.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| How far back does the window reach? | To the lower median of the positions of the nearest replicas, polled once a second. | A fixed size needs no polls, but always costs the memory of a minute. The fastest replica's position would move all fills to it when a lag ends. |
| Its index | Hash chains through a list of chunks. A link carries its commit index, so a fill in health reads one bucket and no change. | A Go map from hash to change, as in d23bcd4: 15% of a cache's CPU under writes alone, and 6% in the mix. |
| Where does a new cache start? | At its replicas' position. | At the gateway's: during a 60 s lag no fill would be covered for a minute. |
| A miss whose key is in the window | An ordinary fill. | Serving it from the window saves a fill, but costs a search for every miss, and more of it under lag. |
| A fill whose version is ahead of the stream | Used by its reader and not stored. | Stored, it gives every other session a floor that no stream has reached. |
| A floor above the position | One queue. The read waits while the stream is healthy, 150 ms while it lags within the path's budget, and through a change of leader. | Asking replicas first was three of the old steps, and the cause of 239,000 escalations for one edited cookie. |
| What escalates? | All keys of the table in the read, at one index. | Only the missing ones costs fewer tokens, but hot keys then rarely have a common as-of. |

The last wait is a trade. A session that wrote just before a leader died waits for the new one, up to the tightest budget, and is then answered.
If the source stays down, those few refusals take longer than 500 ms.

One rule from the outage mode remains, without its state: while the stream is past the tightest budget, a full cache admits no fill. Loose
paths would otherwise evict the entries that the next watermark renews.

## What is still open

[The manual](../docs/evidence/failures.md) has the figures.

| miss | what is known |
| --- | --- |
| Refusals take 450 ms at p99 in a shortage | Those with the code `no_token` took 45 to 104 ms on 101 nodes. The others are not traced. |
| Refusals of up to 3 s while writes fail | In `lag-delayed` only `prices` has them. A checkout's read is timed from the checkout's schedule, and so includes its wait for one of the generator's write workers. |
| Reads are fresh 2 s after an outage, not 1 s | On 101 nodes the region farthest from the new leader was last. Its only member learned of the leader 0.5 s after the others. The rest is not traced. |
| The p99 in an overload | Admission lets a queue stand for 500 ms, because shedding sooner refused up to 0.3% of calm reads on machines that stall ([admission](admission.md)). |
| Code size | Without tests, cache, stream, escalation, forwarding, routing and relay went from 9,265 to 9,525 lines. The cache fell from 3,221 to 2,635, and forwarding grew from 1,133 to 1,775. |
