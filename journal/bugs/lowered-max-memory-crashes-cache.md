# Lowering `cache.max_memory` crashes a supervised cache

- **Found by:** an independent test (model-labelled), from reading [this fix](supervised-nodes-each-take-whole-host.md).
- **Promise:** `config apply` resizes a running cache.
- **Trigger:** under `cluster up` or `cluster host`, a cache holds more than its share of the host, and over 1 GiB more than its new `cache.max_memory`. Writes arrive while it evicts.
- **Result:** the cache panics in `window.compactOldest`, with `index out of range`.
- **Repeats:** 2 of 2 with values of 20 KB, and 0 of 3 with a few bytes. The script states the share in the environment, in place of a small host.
- **Cause:** `divideMemory` lowers `shareBytes` at once, and the eviction follows. Meanwhile `ComputeWindowLimit` is negative, so `limitBytes` empties the window and compacts past its end.
- **Fix:** the new spare memory bounds the limit from below.
- **Test:** `TestWindowKeepsItsLimitWhileEntriesExceedTheShare`.
