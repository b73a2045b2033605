# Where the time goes on the whole fleet

## Question
[One shard](small-fleet.md) cannot show the limits that grow with the fleet: 30,000 commits a second through 600 caches, 136 subscribers on each gateway, and clients with hundreds of connections.

Do 821 nodes serve 2 M requests and 30,000 writes a second to 3,000 default TLS clients, 99.99% fresh, in health, through the failure scenarios, the loss of a region and a rolling restart?
At which rate do they stop, where does their time go, and why are the slowest machines the slowest?
