# Gateways and replicas followed each other in a cycle

- **Found by:** a model-labelled test, as a lead. It was reproduced on virtual time, and not repeated on real processes.
- **Trigger:** a region's member and gateways lose the other regions, and its replicas still reach them.
- **How it showed:** the region's caches aged to 1.6 s or more every 2 to 7 s, for as long as the fault lasted.
- **Cause:** the first replica crossed regions, and the gateways followed it or another replica. They were then young, so the replica returned to one as its preferred upstream, which closed a cycle. Two gateways returned to each other in the same way.
- **Fix:** while one of its own candidates subscribes to a node, that node returns only to a source member. The nodes without such subscribers return first, which releases the others. A lagging upstream is left as before.
- **Rejected by reasoning:** avoiding only the direct subscribers. The observed cycles had up to four nodes.
- **Test:** `TestUpstreamsFormNoCycleWhileOnlyReplicasReachOtherRegions`.
- **Cost:** a replica stays on a current but less preferred upstream, perhaps in another region, while another replica of its shard follows it or copies a snapshot from it. A gateway with subscribers no longer returns to another gateway.
- **Remainder:** two nodes that select each other at the same time can still form a cycle, as a region's gateways do in an outage of the source. They leave it once they lag behind another candidate.
