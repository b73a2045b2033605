# With a silent builder, a cache's restart took 2 s for each cache of its region

- **Found by:** an independent test of the fixes (model-labelled), area operator's tools.
- **How it showed:** with 14 caches and a paused builder, `cluster restart` of one cache took 30 s.
- **Cause:** the fix of [dropped-view-blocks-cache-operations](dropped-view-blocks-cache-operations.md) asked the builders anew for each alternative, one after another.
- **Fix:** the nodes of one role and slot range share a survey for a second, and the checks end once enough have passed.
- **Test:** `TestCachesWithAnOldViewShareOneSurvey` in `internal/control/fleet`.
- **Cost:** None.
