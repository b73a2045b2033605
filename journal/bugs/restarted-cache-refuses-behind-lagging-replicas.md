# A cache that restarts during a source outage refuses every path while its replicas lag

- **Found by:** an independent test (model-labelled).
- **Promise:** a path is served within its budget, and a degrade path up to `max_stale`, while the source is down.
- **Trigger:** all replicas lag by 60 s, the source is killed, and 7 s later one cache restarts.
- **How it showed:** that cache refused a path with a budget of 10 minutes as `age=unverified`, in 3 of 3 runs, while its sibling answered fresh. In a longer run that ended after about 50 s, as the replicas caught up.
  Without the lag it answers fresh. 2a49b363 refuses too, and 681ca51c answers degraded. With only the 10-minute path, a restart 2 s into the outage was answered.
- **Cause:** the cache follows a replica whose position is below the index of its saved watermark. `confirmSavedWatermark` (internal/stream/admission.go) gives the confirmed watermark that higher index, so it dates no state yet.
  The replica's own watermarks are unverified, and [label no answer](unverified-age-labels-answer.md).
- **Fix:** `SavedWatermarks` also keeps up to 16 earlier verified watermarks of each dataset, at distances that grow with their age. The cache confirms the youngest one that its upstream has reached, by the same rule as the newest.
  A freeze or a revocation deletes them with the newest. They are an additional JSON member of the same file, which 681ca51c ignores.
- **Result:** in the run above, the restarted cache answered fresh with an age of 28 s, and its sibling with 10 s.
- **Cost:** about 75 bytes for each sample in the file. The age can be twice the lag plus 4 s, besides the outage.
  The samples cover at least 15 minutes of the cache's past. A cache whose saved watermarks all follow its upstream's position still refuses, like [one that has none](new-cache-refuses-lagging-view.md).
- **Not tried:** delegating such a read to a sibling with a verified stream.
- **Tests:** `TestRestartedCacheHasAVerifiedAgeBehindALaggingUpstream`, `TestSavedSamplePrecedesEachLag` and `TestSavedHistoryIsCompatibleWithASingleWatermark`.
- **What remains:** in an independent test (model-labelled), the cache still refused after a diverging failover of PostgreSQL in 4 of 4 runs, and once each after a freeze and a restart of the replicas. By inference, no watermark then confirms a sample.
