# A cache that restarts during a source outage refuses every path while its replicas lag (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** a path is served within its budget, and a degrade path up to `max_stale`, while the source is down.
- **Trigger:** all replicas lag by 60 s, the source is killed, and 7 s later one cache restarts.
- **How it showed:** that cache refused a path with a budget of 10 minutes as `age=unverified`, in 3 of 3 runs, while its sibling answered fresh. In a longer run that ended after about 50 s, as the replicas caught up.
  Without the lag it answers fresh. 2a49b363 refuses too, and 681ca51c answers degraded. With only the 10-minute path, a restart 2 s into the outage was answered.
- **Cause, inferred from the code:** the cache follows a replica whose position is below the index of its saved watermark. `confirmSavedWatermark` (internal/stream/admission.go) gives the confirmed watermark that higher index, so it dates no state yet.
  The replica's own watermarks are unverified, and [label no answer](unverified-age-labels-answer.md).
- **Suggested fix:** delegate such a read to a sibling with a verified stream, or also save a few older watermarks, so that one precedes the replicas' position.
- **Test:** `test/knownbugs/testdata/history/restarted-cache-refuses-behind-lagging-replicas/run`, an expected failure.
