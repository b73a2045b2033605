# With default go-redis, the first of two successful `SET`s overwrote the second

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** a cache was killed while its `SET` waited in a stalled gateway. go-redis repeated the `SET` elsewhere, the application set a newer value, and the first attempt then committed. It did so in 7 of 10 rounds.
- **Cause:** the first attempt stayed valid for 2 s, and a client that sees its connection close does not wait for that.
- **Fix:** the leader remembers 2 s of written keys. If another session has changed a key of a stock client's write since that arrived, the leader holds the batch and challenges its cache. A dead cache never confirms. A live one withdraws the overtaken writes whose connection has closed. An identical request from another session waits behind a held one, so a retry cannot pass a confirmation that is in flight. A new leader challenges every write from before its term. The Go client's transactions expire by themselves and are not checked.
- **Test:** `TestAbandonedWriteNeverOverwritesLaterOne`, `TestRetryWaitsForHeldAttempt`, `TestNewLeaderChallengesWritesFromBeforeItsTerm` and `TestHotKeysCommitThroughEveryCache` in `internal/write`.
- **Cost:** see below. The frames of `ServiceCommit` have a new verdict and a new flag. The Raft log is unchanged.

## Cost
Three alternating runs of redis-benchmark against a95a575, on four shared cores, with one source member and a second region 30 ms away:

| load | a95a575 | with the fix |
| --- | --- | --- |
| One client, p50, ms | 1.46, 1.30, 1.22 | 1.50, 1.56, 1.18 |
| 32 pipelines on one cache, 1,000 `SET`/s | 105, 113, 166 | 105, 106, 147 |
| 10 hot keys through both caches, p50 of the near one, ms | 1.8, 2.6, 1.2 | 1.8, 1.6, 1.2 |
| The same, p50 of the far one, ms | 35, 34, 33 | 68, 68, 65 |
| `import` of 500,000 rows, s | 5.2, 5.5, 5.1 | 6.5, 4.7, 4.8 |

- A write to a key that another cache has just changed takes one more round trip from its cache to the leader, and so do the writes behind it on that cache.
  In `TestHotKeysCommitThroughEveryCache`, 1,000 writes a second to one key through three caches all commit. The near caches stay below 20 ms beside one that is 200 ms away.
  If all three write the same two values, they all take up to 420 ms.
- An identical write waits up to 1 s for a cache that has died. A cache whose round trip exceeds 1 s gets `UNAVAILABLE` for an overtaken write.
- `TestUnrelatedDelayDoesNotSlowBulkFeed` has 20 caches that write one key of a feed. With every value treated as a change, the feed kept 71% of the source's
  capacity on a path of 40 ms each way, and 43% beside a cache with 300 ms of jitter. It otherwise keeps over 90%.
- The leader keeps up to 4 s of written keys in memory, at 80 bytes each plus the map's overhead.

## Options
| option | outcome |
| --- | --- |
| Drop the batches of a closed connection at the gateway | It only narrows: the stall can be anywhere. |
| Refuse a write whose key has changed since it arrived | Safe, but hot keys fail. |
| Send the batch back, and let the cache resend it | Rejected on paper. The session's later batches are rejected too, and a hot key can overtake every resend. |
| Hold every write to a key of a held batch | Rejected on paper. It would also close the case below, but one slow cache would slow every writer of a hot key. |
| Hold only the session and identical requests | Chosen. |

## What remained
A write that its client abandoned after the confirmation could still follow a different one. [stock-retry-overwrites-remainder.md](stock-retry-overwrites-remainder.md) closes that, and replaces the rule for identical requests.
