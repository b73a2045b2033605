# Memory outside `max_memory` could exhaust a host

- **Found by:** a review of the documents (model-labelled). No process was seen to be killed.
- **How it showed:** A cache's windows, replies and large requests had fixed limits of 2.75 GiB together, or more with a larger `max_memory`. A builder kept 128 MiB of recent changes for each view, and a quarter of its heap as garbage.
- **Cause:** None of these limits followed `max_memory` or the host.
- **Fix:** A cache leaves 1 GiB or half of its host or container free of entries, and gives each other use a share of what the entries leave. A builder's recent changes take only what its rows leave of `max_memory`, and the runtime's memory limit keeps its garbage within the host. Counting a cache's windows in `max_memory` was rejected: a cache of 128 MiB on a large host would refuse reads under a lag that it now absorbs.
- **Test:** `TestCacheFitsIntoSmallHost`, `TestRecentChangesStayWithinMemoryLimit`. Neither runs in a real container.
- **Cost:** A small host absorbs a shorter lag, and refuses large reads and requests sooner. A builder near its limit resets its subscribers after a burst of 4 MiB.
- **Limits:** Processes that share a host without containers or [a supervisor](supervised-nodes-each-take-whole-host.md) each take its whole memory as theirs. Only the connection limits bound the first 128 KiB of each connection's replies.
