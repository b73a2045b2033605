# Complete partitions

## The problem
A cache knew single keys only. In the fleet shape 7% of keys missed, so 45% of requests waited for a fill, and fills
were a fifth of the time of caches and replicas. A prototype that held all rows gained 1.4 to 1.8 times, but needed four
times the mix's memory.

## The unit: a key prefix, not a slot
The first design made a partition the rows of one table in one slot. A replica stores rows in key order, so it would have
to visit every hash tag of the table to find those of a slot, and every row where keys have no tag. A partition is
therefore the keys that are equal through their hash tag, such as `price:{s12}`. That is one range of a replica, a hit
needs no CRC, and a range read lies within one. Keys without a tag stay single.
