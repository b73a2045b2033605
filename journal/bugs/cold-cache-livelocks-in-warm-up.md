# A cache that restarted with an empty disk under load livelocked in its warm-up

- **Found by:** a model tester, area warm-up.
- **How it showed:** under 7,000 pipelined `FMGET` a second, each of 10 tables, no read got a reply from 1 s after the restart on. The cache stayed hung after the load, and ignored SIGTERM.
- **Cause:** `limitFills` scanned the whole queue of postponed reads every 10 ms, and released reads only between scans. Once a scan took 10 ms, it released none. Beside that, the limit of one fill held every miss for 1.5 s even when the replica was idle and merely distant.
- **Fix:** the queue is indexed by partition, so a load resumes exactly its own reads and nothing scans. Every iteration releases all reads that are due, and the queue closes at the warm-up's timeout of 30 s at the latest, or with the cache. Releasing all reads at the end of the warm-up was worse: on a starved replica it refused 0.5 to 8% of two seconds' reads in 10 of 11 runs, against none in 4. The limit rises by one for each fill that takes at most 5 ms more than a round trip, and halves after any other. The script then had 100% fresh replies from the second second on.
- **Test:** `TestWarmQueueClosesUnderLastingLoad` and `TestIdleDistantReplicasTakeMoreFillsDuringWarmup` in `internal/role/cache`. A scan takes no virtual time, so they show the queue that never closed and the needless waits, but not the livelock itself.
- **Cost:** two small allocations for each postponed read.
- **On starved cores:** at a load average of about 160 on 32 cores, one run was 0% fresh until its load ended. That did not repeat, so the script is removed. With the whole cluster and its load on three cores, or on one, all reads were fresh from the second second on.
  On a quarter of a core, where as few as 43% were fresh before the restart too, the cache gave no timely reply for 7 s, and was fresh again after 12 s under the same load (one run each).
