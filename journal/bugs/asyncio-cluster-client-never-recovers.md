# redis.asyncio.RedisCluster failed every command once a shard's first cache was gone

- **Found by:** a model tester.
- **How it showed:** after a kill or removal of that cache, each command raised `IndexError`, with redis-py 7.4.0.
- **Cause:** `CLUSTER SLOTS` lists each cache as a master and as a replica. That client keeps the role of a node's first entry, also across refreshes, and needs one master.
- **Fix:** for a connection that names redis-py, the reply starts with the first slot of each range, without replicas. Listing no replicas at all would end reads from replicas.
  After the kill, all 870 `GET`s and 870 reads of `AsyncClient` from 10 to 30 s were answered.
- **Test:** `TestSlotsListEachCacheAsMasterFirstForRedisPy`.
- **Cost:** redis-py reads one slot for each cache from its owner only. A client that first fetched the slots from an earlier release keeps the old roles until it is recreated.
- **Second fix:** an application's own `lib_name` hid the library. Every connection that sends `CLIENT SETINFO` now gets that order, unless it names one of the four other libraries that the tests cover.
  `TestSlotsListMastersFirstUnlessAnotherLibraryIsNamed` shows it. A connection without that command keeps the plain reply, because a client that takes a master's replicas from its first range would lose them all.
