# A full window takes over three times its limit, and a cache exceeds a small container (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** the replica lags under 30,000 small writes a second, while the cache's entries are full and clients read pages. The container has 512 MiB, and the memory settings are the defaults.
- **Got:** the cache's anonymous memory rose from 278 to 345 MiB to peaks of 478 to 537 MiB. The limit is a mock of the cgroup files, so the script measures the excess, and no kill by the kernel was observed.
  At the Helm chart's 3 GiB, a window of 536 MiB took 1.6 GiB, and the cache reached 2,757 MiB without any view. At 1 GiB, with an ordered view and a lagging builder, it reached 1,031 MiB (one run each).
- **Cause** (read in the code, not profiled): `ComputeWindowLimit` (internal/role/cache/memory.go) limits only the counted bytes.
  The window's changes hold pointers, so `TuneGarbageCollector` (internal/control/node/gc.go) allows garbage of up to 100% of the heap, and a cache sets no memory limit, unlike a builder.
  `windowOrder` (internal/rowcache/window_order.go) also copies the keys of paged partitions, keeps up to two windows of them, and is not counted. Without pages, the window took about twice its limit.
- **Suggested fix:** count `windowOrder` in the window's bytes, and call `debug.SetMemoryLimit` with the container's memory less the entries, which are outside the heap.
- **Test:** `test/knownbugs/testdata/cache/window-exceeds-container-memory/run`, as an expected failure.
