# With 1,500 readers of large computed rows, replies took over 3 s

- **Found by:** a load test of the limits (model-labelled).
- **How it showed:** 1,500 clients each read 45 `card` rows of 1 MB, and repeated the read at once. The cluster and the clients shared three cores of a busy machine. In two runs, 594 and 1,135 of about 51,000 replies
  began after over 3 s, the last after 6.2 s. Nearly all were `overloaded`. With 150 clients the longest wait was 2.6 s. The cache peaked at 836 MiB, no write failed, and a read was whole again 0.4 s after the load.
- **Cause:** not confirmed by a profile. The refusals are late too, and so was one `GET` of another table, which suggests the run queue of a saturated process. A cache sheds no client that waits for each reply.
  The measured time includes the wait before the cache reads a command. The same load on the `price` rows took at most 1.5 s, in one run.
- **Status:** open. A review found that a read without memory already stops at its first refused row, so no fix was tried. One would have to delay the next read of a refused connection.
- **Test:** `test/knownbugs/testdata/guards/many-card-readers-wait-past-timeout`.
