# Pipelined writes got `UNAVAILABLE` from a healthy source (narrowed)

- **Found by:** a review of the journal, and an independent test (both model-labelled), area histories.
- **How it showed:** with regions 250 ms apart, 30 pipelines of 400 `SET`s lost 1.4% to 3.4% of their writes in 8 s, and 0.5% on a95a575. 150 pipelines of 10,000 on one cache all get refusals.
- **Cause:** the bulk lane's window started at 64 KiB and grew by 1.4 times in each round trip, so a first burst expired. Apart from that, a write's 2 s run from its arrival on the host.
- **Fix:** the window is at least 2 MiB/s times its target latency. The 30 pipelines then lost none of 326,000 writes in two runs.
- **Test:** `TestFirstPipelinesCommitOnDistantQuorum` in `internal/write`, and the expected failure in `test/knownbugs`.
- **Cost:** none measured.

## What remains
The kernel accepts a connection's input before the cache can object. Take a host that holds more writes than the source commits in 2 s. In one execution their clients wait without a limit. In the other
they have a timeout of 2.5 s for each command, keep the connection, and then write elsewhere. The nodes receive the same until then, and the second execution needs the refusal. Smaller sockets would only raise the number of connections that it takes.

It is no regression: on a95a575 all 150 pipelines get refusals too. Three narrowings were measured with six pipelines of 40,000 `SET`s and regions 250 ms apart, in one run each. None is kept.

| change | refused with distinct keys | shared keys | shared keys on one cache |
| --- | --- | --- | --- |
| none | 11,825 | 32,650 | 60,800 |
| a socket of 64 KiB in place of 256 KiB | 1,750 | 369 | 22,893 |
| the same, once input has waited 500 ms | 7,076 | 27,002 | 43,391 |

The smaller socket still failed all 150 pipelines. It is below the window that the kernel can have advertised, and a dropped segment would delay a client's close.
A floor of 2 MiB/s for the first bulk credit gained nothing at 200 ms.
