# One bypass stream for a region

## Problem

Under a fleet-wide lag, the first cache of each group subscribed to the source for each path, and each builder for each view. At 835
nodes that counts 180 and 150 streams, each of which scans the whole log. A region's builders hold two copies of five views, so
they alone would take an order's change from the source six times. This is from the code: the fleet never ran stably in that form.

## Options

| option | verdict |
| --- | --- |
| A head relays | Heads are among the nodes that lag. |
| Builders relay to each other, as a cache group does | It halves their bytes, and leaves the streams growing with the shards. |
| A relay that always runs | No start-up race, but bypass traffic in health, which operators alert on. |
| Two caches of the region relay on demand, the second from the first | Built, in `internal/replication/relay`. |

A relay is one more candidate before the source, so it needs no protocol of its own, and its loss is an ordinary switch.
One stream for several paths loses their priorities under `max_bypass_bandwidth`. So a relay that is 1.5 s old stops for 10 s,
and its subscribers, which have already left it, share the bandwidth by path as before.

## Result

`BenchmarkFleetCost`, 500 writes/s, one run: bypass adds 41, 52 and 51 KiB/s to each source member at 50, 200 and 835 nodes.

A builder needs the relay among its candidates for as long as it bypasses, not only while it lags: on the relay it stops lagging.

## Not measured

The relay at 30,000 writes/s. Subscribers that find it still catching up go to the source first, and return.
