# With 1,500 readers of large computed rows, replies took over 3 s

- **Found by:** a load test of the limits (model-labelled).
- **How it showed:** 1,500 clients each read 45 `card` rows of 1 MB, and repeated the read at once. The cluster and the clients shared three cores of a busy machine. In two runs, 594 and 1,135 of about 51,000 replies
  began after over 3 s, the last after 6.2 s. Nearly all were `overloaded`. With 150 clients the longest wait was 2.6 s. The cache peaked at 836 MiB, no write failed, and a read was whole again 0.4 s after the load.
- **Cause:** the refused clients repeat up to 8,000 reads a second, and a cache sheds no client that waits for each reply. The 2 s of a read's deadline omit the wait before the cache reads its command,
  and the copying and encoding of 45 MB afterwards. On four cores, only 1 to 6 replies of a run were late, and the latest was a successful one in the three runs that recorded it.
  Goroutine profiles show up to 1,492 reads at `store.mutex`, under which each admitted read copies its inputs, or up to 1,349 in `WaitForHeartbeats`. The same load on the `price` rows took at most 1.5 s, in one run.
- **Attempt, not kept:** large inputs were pinned under the mutex and copied after it. `WaitForHeartbeats` ignored heartbeats that arrived after its call. Computed rows were not copied into the reply's batch.
  Three alternating runs of each on four cores show that this only moves the delay:

  | | replies over 3 s | latest reply | `GET` of another table, median | its maximum |
  | --- | --- | --- | --- | --- |
  | without | 1 to 4 | 3.2 to 4.1 s | 50 to 70 ms | 0.9 to 1.6 s |
  | with | 2 to 6 | 3.3 to 3.4 s | 100 to 110 ms | 0.4 to 0.6 s |

- **Status:** open. Not tried: to allocate a Redis reply at once, whose growth for each value is about 8% of the CPU profile and follows the deadline. A delay of each refusal would also
  delay the small reads of a shared connection whenever other clients fill the memory of replies.
- **Test:** `test/knownbugs/testdata/guards/many-card-readers-wait-past-timeout`.
