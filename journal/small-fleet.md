# A tenth of the fleet on real machines

## Question
On one machine, a request costs no packet on a network, all caches are equally fast, and a lost region's clients pay no round trip. Earlier runs on
many machines were fully fresh only with few, batching clients ([fleet-scale.md](fleet-scale.md)).

Do two of the fleet's twenty shards serve their 200,000 requests/s and 3,000 writes/s to 3,000 default TLS clients, 99.99% fresh, in health and through the
brief's failures, a rolling restart and the loss of a region? If not, what fails first, and which machines does the full fleet need?
