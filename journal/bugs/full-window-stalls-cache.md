# When its window first reaches the limit, a cache stops for 3 to 4 s and refuses hits (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** one of two replicas lags until about 6 M small changes have accumulated, which is 200 s at the brief's 30,000 writes a second. The configuration is the default, and the other replica is current. A lag of every replica does the same.
- **Got:** the stream stands still for 3.5 to 4.4 s. Hits on the 2 s path are refused (89 to 118 of about 715), and a miss gets its reply after 3.5 to 4.0 s.
  Every cache of a shard has the same window, so they should all stop in the same second, and `escalate` paths should then go to the source together (inferred; one cache was run).
- **Cause** (read in the code; the stall coincides with the first truncation): `limitBytes` in internal/rowcache/window.go calls `compactOldest` until the window fits or three quarters of it are compacted.
  With distinct keys a compaction frees nothing, so the first excess compacts 4.5 M changes at once, with two allocations each, inside `ApplySegment` and under the store's lock. The time is proportional to the limit, which follows `cache.max_memory`.
- **Suggested fix:** bound the compaction in each `ApplySegment`, by starting it well below the limit and discarding if it falls behind, or delete the compaction. Resize the buckets incrementally.
- **Test:** `test/knownbugs/testdata/cache/full-window-stalls-cache/run`, as an expected failure.
