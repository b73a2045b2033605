# The Go heap in huge pages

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
- Go 1.21.0 collapsed inside its allocator, and withdrew that for its stalls. Here one goroutine does, at most five times a second.
- Dense partitions were not built. A region keeps a quarter free for writes, which would become resident and displace rows.

## Choice and cost
The third row, and the fourth for the first 8 MiB that it adds. An extent that the runtime releases in part is split again, so the
other additions are at most a seventh of the heap. A collapse takes about 1 ms, for which a node with one thread can stall.
It needs Linux 6.7, and `GODEBUG=disablethp=1` turns it off. In the mode `always` the kernel does this itself, so such a host gains nothing.
