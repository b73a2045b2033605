# Failure scenarios on real processes

## Problem
Each target for a failure needs one repeatable command. Shell scripts around `cluster up`, `load` and `fault` cannot measure a window that
starts at an event ("1 s after the first new watermark"), and their clients sit outside every partition.

## Design
A scenario is a Go function that injects faults and opens measurement windows while the load runs. Windows overlap freely and are kept by region.

- **Arrivals by region.** With one pool of workers, the writes of a cut-off region hang for 30 s and would take every worker, so the other regions
  would show refusals that are the generator's. Each region now has its own arrivals and workers.
- **Clients inside regions.** Their connections pass through the fault injector. Otherwise a read that fails over to another region would cost no round trip,
  and a cut-off cache would still be reachable.
- **Refills.** Caches that hold a quarter of the data always fill, so the figure is the fills above the calm share. The first run gave 36% of the resident
  entries: during the outage the refused paths' entries were evicted by the other paths' fills. That figure is noisy, since 1% of the entries is 0.8% of
  the fills, and lenient, since calm is still warming up. So caches also count the fetches of keys that have an entry. That count found 2.6% where the first found 0.
- **The cap.** Samples of a counter give a lower bound of a window's arrivals. Each member therefore keeps its own peak over all one-second windows, and
  their sum is an upper bound.
- **Labels.** In an outage nothing is written, so any label passes the checker. `clock-partition` keeps writes flowing behind a partition.
- **Silent stale reads.** The checker's true age counts a write to any key, which would call nearly every Valkey hit stale. The comparison counts only a
  read in which the key itself had been overwritten more than its budget before.

## Getting calm to hold at peak
All figures are `scenario calm` at 100,000 reads and 30,000 writes a second, on a 32-core virtual machine that other jobs shared.

| Change | Fresh, worst path | Read p99 | Runs |
| --- | --- | --- | --- |
| First version, full load on cold caches | 30% | 5.3 s | 1 |
| Load rises over 3 s; the client drops its timer per request (not measured apart) | 98% | 1.8 s | 1 |
| History written in the background, with further changes in the client | 99.0% | 313 ms | 1 |
| The same, and the generator's heap is touched before the load | 100% | 199 ms | 1, next to the previous |
| Later: a small cache keeps less garbage | 77%, 80% | 1.9 s, 1.5 s | 2 |
| The same, and a cache's garbage may reach its scannable heap | 100%, 99.996% | 38 ms, 412 ms | 2, alternating with the previous |

The last pair was the largest gain. Waiting reads grow a cache's live heap, the collector's percentage then fell to 10, and collection took 29% of
the cache, which queued more reads. The wrong guess before that profile was that the machine simply lacked the cores; nodes and generator need 22.

The generator's collections stalled it for up to 125 ms, and each burst faulted in new pages. The timeline now names such a stall, so that it is
not blamed on the nodes.

## The generator's heap
The virtual machine returns freed memory to its host, so the first touch of a page took 3 to 280 µs. One run each of `outage` or `outage-double`:

| heap | result |
| --- | --- |
| A ballast and a GC percentage of 400 | 15,000 hanging commits raised the goal fivefold: from 2.2 to 3.9 GB of new pages just as the source returned. |
| A ballast of 4 GB and a percentage of 33 | No growth, but the runtime zeroed the ballast: 6.3 GB resident. A collection every 12 s stopped the world for up to 37 ms. |
| The same with 12 threads instead of 27 | 7.2 cores instead of 8.8 at 200,000 reads/s; 95.8% fresh after the outage instead of 72.1%. |
| A memory limit of 4 GB, touched in advance | One collection in 40 s, which still fell into the outage's end. |
| **The same, sized for doubled reads: 7.4 GB** | 97.9%, 100%, 100% and 100% fresh, with a read p99 of 469, 6, 6 and 15 ms over the next 9 s. The second row, alternating with the first three of these: 53.6%, 100% and 100%, with 2,060, 255 and 25 ms. The client also changed in between. |

## Random faults
The first long run found a panic after 125 s: a cache chose a slot's owner as the next step, the owner was ejected, and the fetch got a nil peer.

That run, and several small ones, also failed on "a read took over 10 s" while jobs of higher priority froze their processes for up to a minute. Excusing
reads that overlap a stall of the generator was rejected: a client that blocks its own process would pass. Such a run has to be repeated on a quieter machine.

Seed 4101 passed 30 minutes. Seed 4102 first failed in that way, and also because a starved member exited 2.6 s after its full disk, later than the script allowed.
The script now waits until such a node has exited or has a new watermark, and the seed then passed. The failed run also had 6 s without a commit after a leader
started a new term for a member that had lost entries. That is not explained.

## Checker memory
Keys now alias the history's blocks, and a transaction's mutations are allocated once: 1,424 to 1,253 MiB for 1.4 M written rows. Most of that is
per key, not per row. A two-minute feed with about 8.5 M written rows on 500,000 keys took 3.5 GiB and 181 s of CPU, so nothing more was done.

## Checking beside the next run
To save time, one run's checker overlapped the next run, at the lowest priority. That failed: `clock-steps` and `region-down` overloaded for 4 to 6 s, the
second before its fault, and both met their targets when repeated.

The longer wait for a node that is still stopping after a full disk was removed again, because it loosened a test that had failed.
Random seed 4102 passed only with it. The exit that came 2.6 s late is not explained.

After the redesign and [the abort without fsync](snapshot-convergence.md), seed 4102 passed 30 minutes at 6d0d047, with and without gateways, at 2% of the peak: 324 and 329 faults,
and no violation in 69 million answers. The four cores were shared, and starved the generators for up to 3 s.

## Valkey without caches
Cache-aside sent its writes through the freshpath caches, so its upstream nodes were charged for their streams. A cache that subscribes to nothing would have been a mode that
only a benchmark uses. The generator now has a forwarder for each region, as an application has a database driver, and the caches are killed after the catalog is loaded. Builders
follow the source on both sides. At 8,000 reads and 3,000 writes a second the change was below the noise: 2.0 and 2.1 server cores, one run each, on binaries a few commits apart.

## An idle fleet
Shares of a core on 56 idle nodes, with delays between regions: source member 11.8%, gateway 3.2%, builder 2.1%, cache 1.8%, replica 1.1%. That extrapolates to 15 cores for 841.
137 nodes saturated four cores while their catalog loaded, and had not finished after two minutes. 74 passed the three fleet scenarios there.

An idle cache wakes about 340 times a second, and nothing dominates: the scheduler and its polls take 33%, stream frames 18%, the listeners' periodic accepts 8%,
the polls of its neighbors 7%, and sampling rates for `status` 6%. Nothing was changed.
