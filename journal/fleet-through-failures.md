# The whole fleet through the brief's failures

## Questions
[The first run of the fleet](full-fleet.md) collapsed at 1.5 M requests/s, ran its faults at only 1 M, and has no verdict on them. One machine cannot show what a packet costs between machines,
how a shard behaves when its machines differ in speed, or the limits that grow with the fleet.

1. On two shards with the fleet's ratios of clients, caches and requests: do the scripts reach the checker's verdict, how long does the check take, which machines does a shard need, and where does a cache's time go?
2. On all twenty: do 821 nodes serve 2 M requests and 30,000 writes a second to 3,000 default TLS clients, 99.99% fresh, through lag, skew, an outage of the source, the loss of a region and a rolling restart?
   At which rate do they stop, and do they recover when the rate falls?
