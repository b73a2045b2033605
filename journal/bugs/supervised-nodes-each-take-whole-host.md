# Each node of a supervisor sized itself by the whole host

- **Found by:** a model, from reading. No process was seen to be killed.
- **How it showed:** under `cluster up` and `cluster host`, each builder's default limit was half of the host, and each cache derived its windows and replies from all of it.
- **Fix:** the supervisor passes each node its share in `FRESHPATH_MEMORY_SHARE_BYTES`. Builders divide half of the host, and caches the rest.
- **Rejected:** the share as the node's whole host. It would cut a stated `cache.max_memory` or `builder.max_memory`, and refuse views that fit today. So a share bounds only derived sizes, and a cache keeps 1 GiB beside its entries.
- **Tests:** `TestNodesOfOneHostShareItsMemory`, `TestShareOfHostBoundsOnlySpareMemory`, `TestShareOfHostBoundsOnlyDefaultMemoryLimit`.
- **Cost:** on a crowded host a cache absorbs a shorter lag and admits fewer watches, and a builder without `builder.max_memory` holds less.
- **Limits:** stated sizes, that 1 GiB and the stores can still add up to more than the host. Nodes that join later by `freshpath node` are not counted.
