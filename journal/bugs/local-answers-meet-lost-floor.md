# A Go client's local answers meet a floor that a restore has lost (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** `RaiseFloor` makes later reads reflect the write at that index, and a restored cluster refuses a floor above the backup's as-of as `invalid_floor`.
- **Trigger:** a Go client with `LocalCacheBytes` or `Replicate` connects to a restored cluster. A new session gets a lost commit's index through `RaiseFloor`, as from a queued job.
- **Got:** the backup's older row, without an error. A client without those options gets `invalid_floor`.
- **Repeats:** every run, in both modes. 681ca51c meets every lost floor.
- **Cause:** only caches know `config.Restore.Gap`. `client.LocalCache` and `applyFloorAndBudget` in `replicate.go` compare the floor only with their as-of.
- **Suggested fix:** send the gap in `discovery.Description`, and pass a read with a floor in it to a cache. `RaiseFloor` could then also refuse it, before a higher floor hides it.
- **Test:** `test/knownbugs/testdata/operator/local-answers-meet-lost-floor/run`, as an expected failure.
