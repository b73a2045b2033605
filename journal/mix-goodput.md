# The remaining cost of the mix

**Problem.** `scripts/measure-mix FRESHPATH 100000 30000` used 4.9 server cores, and its target needs 2.9.

**Method.** That run needs eight cores. On four, two regions with one node of each role take 20,000 requests/s and
14,000 writes/s, which is about half of each node's real load. The figures are shares of a role's `perf` profile,
with kernel stacks, from one run each on a busy machine.

| change | before | after |
| --- | --- | --- |
| A cache prefetches the partitions, slots and records of 64 changes together | 11.3% of a cache | 7.1% |
| The write history has a table of its own in place of a Go map, and prefetches for 32 writes | 5.5% of a member | 2.7% |
