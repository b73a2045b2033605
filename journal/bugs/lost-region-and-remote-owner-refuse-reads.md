# A Go client without its region depends on one cache of each other region (open)

- **Found by:** an independent test (model-labelled) of the embedded source.
- **Symptom:** with two regions of three caches, the loss of one region and of one cache of the other refused 72 of 200 reads, for as long as both lasted.
- **Cause:** a route lists every cache of its shard in the client's region, but only the slots' owner in each other one (`buildRouteTable`).
- **State:** open. Listing the other caches as remote peers would also make them targets of diversion and of the spread of a lost region, and open connections to them.
  They need a rank of their own, used only while their region's owner is unreachable. That is not built.
- **Test:** the expected failure in `test/knownbugs`.
