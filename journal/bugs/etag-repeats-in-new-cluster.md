# A new cluster confirms the `ETag` of an earlier one

- **Found by:** an independent test (model-labelled), area clients, as a lead.
- **How it showed:** a second cluster on the same ports wrote another price at the same commit index. It answered 304 to the first cluster's `ETag`, so a browser or a revalidating cache kept the old price.
- **Cause:** the `ETag` was the version, and every new cluster counts from 1.
- **Fix:** the `ETag` is the version and a hash of the cluster ID. Only that whole tag gets a 304. `If-Match` with another cluster's tag gets 412.
  `If-Match: "version"` works as before: like `IFVERSION`, it names no cluster.
- **Rejected:** a first commit index from the wall clock lengthens every index. With the identity in `Last-Modified`, a cache would confirm every value to a client that sends only that validator.
- **Cost:** up to 17 bytes and a formatted string in each reply. A program that parsed the version from the `ETag` must read `Freshpath-Version`, and a tag of an earlier release gets 200 in place of 304.
- **Test:** `TestEntityTagOfAnotherClusterMatchesNothing` and `TestCacheWithoutClusterIDReportsNoConflictForEntityTag`.
