# A new cluster confirms the `ETag` of an earlier one (open)

- **Found by:** an independent test (model-labelled), area clients, as a lead.
- **How it showed:** a second cluster on the same ports wrote another price at the same commit index. It answered 304 to the first cluster's `ETag`, so a browser or a revalidating cache keeps the old price.
  After `restore` it answered 200, because indexes then jump.
- **Cause:** the `ETag` is the version, and every new cluster counts from 1.
- **Fix:** none. With today's `ETag`, the request is the same bytes whether its sender read that version from this cluster or from the earlier one.
  `Last-Modified` cannot carry the cluster's identity, because a cache would then confirm every value to a client that sends only that validator.
- **Left to try:** the cluster ID in the `ETag`, or a first commit index from the wall clock. The first breaks programs that read the version from it, as the manual allows. The second lengthens every index.
- **Test:** the expected failure in `test/knownbugs`.
