# After a burst of writes, a region's own streams kept its link saturated

- **Found by:** a model tester, area overload.
- **How it showed:** writes used 26% of a region's link. After a feed of 5 s, or a restart of both gateways, the region was 60 s stale a minute later, and still ageing.
- **Cause:** every cache and replica left the lagging gateways for a younger one of another region, over the link that had caused the lag. It then carried up to 16 copies of the changes.
- **Fix:** a node follows a relay of its region, and a crossing that gains nothing ends with a backoff ([region-crossings](../region-crossings.md)).
- **Test:** `region_link_test.go` in `internal/role/gateway`.
- **Cost:** in that entry.
