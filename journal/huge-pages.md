# The Go heap stays in small pages

**Problem.** The profiles of all roles are flat, and a context switch costs a cache 78 µs ([wakeup-coalescing](wakeup-coalescing.md)).
A virtual core that has slept has lost its TLB, and each miss walks the page tables of guest and host. The text has huge pages
already. The heap has none where the kernel's mode is `madvise`, which is Ubuntu's default.

## Options
Two clusters ran side by side on four cores of a busy Intel machine. A cell is the median ratio of CPU time in six windows of 2 s.
*Light* is 18 nodes with 1,000 requests/s and 300 writes/s, and *cache* one cache with 7,000 requests/s from 350 TLS clients.

| option | light | cache | added memory of a light node |
| --- | --- | --- | --- |
| Advise and collapse the whole heap, as a bound | 0.91 | 0.95 | 9 MiB, and 39 in the cache's cluster |
| Collapse each extent of 2 MiB that `mincore` finds 7/8 resident, every 2 s | 1.04 | 0.98 | 2 MiB |
| The same with `PAGEMAP_SCAN`, which omits the huge pages | 0.96 | 0.96 | 1 MiB |
| From 1/4 resident on, against the last row | 0.96 | 1.02, with stalls | 8 MiB more |
| Huge pages for the partitions, whose regions are sparse | | 0.97 | 25 MiB on the cache |

- The second row repeated `MADV_COLLAPSE` on huge pages. That copies nothing, but first drains the page lists of every processor: 0.5 to 6 ms.
- `MADV_HUGEPAGE` was rejected. The runtime maps its heap in steps of 4 MiB that lose the advice, and `khugepaged` would refill released memory.
- Go 1.21.0 collapsed inside its allocator, and withdrew that for its stalls. Here one goroutine did.
- A private copy of the executable in huge pages took 1.09 and 1.02, perhaps because the nodes no longer shared its cache lines.
- Dense partitions were not built. A region keeps a quarter free for writes, which would become resident and displace rows.

## Why it was removed
Commit df0f7e23 has the third row, and the fourth for the first 8 MiB that it adds. Three clusters of the fleet shape then ran side by side
on 32 quiet EPYC cores, three times. `GODEBUG=disablethp=1` turned the collapses off.

| pause after a collapse | server cores, on | off | p99 of the median second, ms, on | off |
| --- | --- | --- | --- | --- |
| 200 ms (b276ba67) | 1.36, 1.35, 1.28 | 1.37, 1.31, 1.28 | 2.4, 2.5, 2.2 | 2.1, 2.0, 2.0 |
| 200 times its duration (df0f7e23) | 1.40, 1.43, 1.40 | 1.38, 1.49, 1.39 | 3.7, 2.4, 2.8 | 2.1, 2.3, 2.0 |

So it gained nothing there, and raised the p99. A collapse took 1 to 5 ms on the Intel machine, for which a node with one thread can stall. They also did
not end: after 70 s a cache still made six to eight in 10 s, and had a third of its memory in huge pages. The peak of the `churn` benchmark rose
from 276-282 MB to 282-284. A third cluster, linked with `-z noseparate-code` so that the runtime's text can have a huge page, was no faster.

Two measurements misled. Clusters that share four busy cores displace each other's TLB entries, which probably overstated the gain. And b276ba67
was 9% faster than its parent's parent in alternating runs, but it also changed the checkpoints ([time-on-one-machine](time-on-one-machine.md)).
