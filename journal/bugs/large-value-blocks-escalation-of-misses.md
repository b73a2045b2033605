# After one large value, small misses were refused when the replicas fell silent

- **Found by:** an independent test of the fixes (model-labelled). It was a regression of the fills of large values.
- **How it showed:** with both replicas paused, 68 of 100 misses of 5 bytes got `overloaded`, and none of those escalated.
- **Cause:** only a reply corrected the table's estimate of its values. Each miss waited for a turn among large fills, and those waited for up to 2 s.
- **Fix:** a large fill that has no reply after 100 ms pings the upstreams on the shared connections. If none answers within the 800 ms of a shared fill, it ends and the estimate is dropped, so it and the waiting reads have the time to escalate.
- **Test:** `TestReadsEscalateWhenReplicasAreSilentAfterALargeValue`.
- **Cost:** one ping to each upstream for a slow large fill.
