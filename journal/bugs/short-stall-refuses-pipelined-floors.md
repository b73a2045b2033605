# A short stall of one shard refused the pipelined floors of healthy caches (narrowed)

- **Found by:** a model-labelled check of the argument in [unreachable-floors](../unreachable-floors.md).
- **How it showed:** the links to one shard's caches gained 600 ms of delay. A cache of another shard refused forwarded reads with floors, if a command waited behind them.
- **Cause:** the owner refuses such a read after 450 ms, so that hits behind it are prompt in a partition of the region. The receiving cache accepted that refusal although its own stream showed that the region was connected.
- **Fix:** it forwards the read again, as one that may wait, until its own stream has stalled for 300 ms too. None of the script's 150 reads was then refused.
- **Test:** `TestPipelinedFloorOutlastsShortStallOfAnotherShard` in `internal/role/cache`.
- **Cost:** in the first 2 s after only the owner is cut off, the replies behind such a read wait up to 2 s instead of 450 ms. A pipelined read whose floor the owner refuses is forwarded twice.
- **Still open:** a cache that is itself stalled refuses the read whatever waits behind it, also if that is no hit. The front end passes on only that a command waits. The script now shows that case.
- **The script** made one step, and missed in three runs in a row. In 14 of 40 steps on eight clusters, the reads were answered 1 s after the moment of their refusal, presumably by the cache's peer.
  It now makes up to ten steps.
