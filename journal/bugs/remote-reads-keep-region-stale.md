# A lagging region's reads saturate its link, and it never catches up (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** the link into r3 carries 1 MB/s and is 20% used. 20 Go clients in r3 read 600 values of 4 KB a second (2.4 MB/s, all local) on a path with `budget: 2s` and `policy: escalate`. The link drops every packet for 5 s.
- **Result:** the link is then offered 1.5 to 1.7 times its rate. The caches age by about a second each second, and 4 to 7% of reads are fresh, for as long as it was measured (up to 50 s).
- **Cause (inferred):** past the budget, reads escalate or are retried in other regions, and those replies compete with the stream. `max_rate` counts keys, not bytes.
- **Suggested fix:** bound the escalated bytes in flight from another region.
- **Test:** `test/knownbugs/testdata/overload/remote-reads-keep-region-stale/run`, as an expected failure.
