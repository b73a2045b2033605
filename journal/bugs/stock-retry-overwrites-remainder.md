# A write that its client abandoned after the confirmation overwrote that client's next write

- **Found by:** the author of stock-retry-overwrites.md (model-labelled), area histories.
- **How it showed:** a `SET` to a contended key went through a cache 300 ms from the source. The cache confirmed it, the client closed, and wrote another value through a near cache. The old value won in 3 of 3 rounds.
- **Cause:** a confirmation shows only that the connection was open after the challenge. The leader also trusted it against writes that arrived later. It also did not record the Go client's bulk transactions, so those overtook nothing.
- **Fix:** a held write starts only if no write that reached the leader after its last challenge has changed one of its keys. Otherwise it is challenged again. To let that end on a hot key, a challenge reserves the batch's keys, and later writes to them wait. The reservation lapses after 1.5 round trips plus 50 ms, so a dead cache stalls nobody for long, and safety does not depend on it. Bulk transactions are recorded with their time only.
- **Test:** `TestConfirmedWriteNeverOverwritesLaterOne`, `TestRandomAbandonedWritesPrecedeTheirSuccessors` and `TestSilentOrDistantCacheBarelyDelaysHotKey` in `internal/write`.
- **Cost:** see below. Each attempt carries its cache's round trip. The leader keeps up to 6 s of keys in place of 4 s, and 16 bytes for each key of a bulk transaction, plus the maps' overhead.

## Cost
Near writers of a hot key now wait for a distant one. No rule avoids that: while the confirmation is in flight, the leader cannot tell the abandoning client's next write from
another client's. It must either order that write second, or refuse the distant write, which on a hot key would never commit.

In `TestHotKeysCommitThroughEveryCache`, with 1,000 writes a second to one key, the near caches took under 20 ms beside one that is 200 ms away, and now take under 220 ms. The distant one stays under 420 ms.
On a link whose delay has only just begun, challenges repeat until the cache has measured it, and an independent review (model-labelled) saw up to 769 ms.

Three alternating runs on three shared cores, with one source member and two caches. They include half-closed-write-refused-after-own-write.md:

| load | before | after |
| --- | --- | --- |
| One client, p50 of `SET`, ms | 1.18, 0.74, 1.14 | 0.98, 0.99, 0.67 |
| 32 pipelines on one cache, 1,000 `SET`/s | 74, 73, 87 | 83, 84, 90 |
| 32 clients, 1,000 `GET`/s | 66, 50, 50 | 55, 61, 62 |
| `import` of 500,000 rows, s | 11.1, 11.2, 11.1 | 11.1, 11.2, 10.9 |
| 10 hot keys, eight clients of a cache with a round trip of 30 ms, p50, ms | 65, 64, 64 | 66, 65, 64 |
| Writes that one client of the near cache made meanwhile, in 5 s | 3,293, 3,485, 4,366 | 1,487, 1,606, 2,766 |

## Options
| option | outcome |
| --- | --- |
| Acknowledge the old write and discard it | Rejected on paper. It has no commit index, and cannot serve a transaction with other keys. |
| Reserve the keys until the confirmation or its timeout | Rejected on paper. A dead cache would stall the writers of a hot key for 1 s, and a very distant one all the time. |
| Reserve only at the second challenge | Rejected on paper. Every distant write to a hot key would take one more round trip, and expire sooner. |

The cache must have seen the end of the connection. If the network delays that, the case is known-2-delayed-write.md.
