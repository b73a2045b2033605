# `status` omitted the refusals of the front ends

- **Found by:** the project, as a limit in [client-health.md](../client-health.md).
- **How it showed:** an answer that aged past its budget inside the Redis or HTTP front end, or whose connection was reset at its expiry, left the path "fresh" with no client affected.
- **Cause:** only the cache's own lookups counted refusals.
- **Fix:** the front ends add theirs to `freshpath_cache_refusals_total`, and resets at an expiry are the finding `late delivery`.
- **Test:** `TestRefusalsOfTheFrontEndAreCounted` in `internal/frontend/resp` and `httpapi`, `TestSampleCountsExpiredRepliesOfBothProtocols` in `internal/control/node`, and `TestExpiredRepliesAreAFinding` in `internal/control/diagnosis`.
- **Cost:** a lock and an increment for each such key.
- **Open:** no node learns of an answer that a Go client refuses because it has expired on its way (`status-omits-go-client-refusals`).
