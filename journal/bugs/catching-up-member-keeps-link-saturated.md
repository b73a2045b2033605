# A member that catches up can keep its region's link saturated (narrowed)

- **Found by:** a model-labelled test of 235ee9a5. It is a remainder of [remote-reads-keep-region-stale](remote-reads-keep-region-stale.md): b923b30d did not recover either, in one run.
- **Promise:** a cut-off region catches up unaided (C27). The known issues say about 18 s after an outage of 14 s.
- **Trigger:** `overload/remote-reads-keep-region-stale` with `PERIOD_COUNT=4`, and `READ_RATE` 150 or 600. It is a race.
- **Repeats:** of 8 runs, 3 were current within 14 s, 2 after 21 to 35 s, and 3 were not when the run ended after 35 or 40 s. The cores were 38% to 74% idle. About 97% of the reads were refused meanwhile.
- **Evidence:** in one such run the region's member received 20 MB in 28 s, which filled the link, while its age rose by 1 s each second. Without the limit it received 38 MB more. Its backlog was about 11 MB, and no snapshot was logged.
- **Cause:** the leader repeated a probe of 1 MiB every second. After a gap in its log, the member rejects each append that precedes the probe on the connection, which takes about 12 s on that link. Each rejection cleared `awaitsResponse`, so `stripRepeatedProbe` passed the entries again. The copies then queued before the new entries.
- **Origin of the gap:** it occurred in 2 of 9 runs without an injected one. In the first, the member ignored 18 entries on a connection that stayed open. Probably `sharesHistory` had expired, because it needs a tip on the control lane every 3 s. That was not traced.
- **Fix:** only a response to the last entries clears `awaitsResponse`.
- **Test:** `TestRepeatedProbeHasNoEntries`.
- **Still open:** the appends behind a gap cross the link and are discarded, and the probe waits behind them. After a gap, recovery takes 15 to 30 s. The script can therefore still fail. In the slowest fixed run, most refusals were retryable again 10 to 15 s after the outage, and clients took 330 to 350 KB/s for 10 s. Probably the limit had ended at `maxPeerSilence`.

## Measurement
The script ran on four cores, which were 21% to 78% idle. A temporary build logged each append, and `ss` sampled the region's sockets every second. To force the gap, that build discarded one append 3.5 s after the outage.

These are the KB/s that r3 received in the one collapse of six runs without an injected gap. The link carries 1,000, and new entries need 200.

| seconds after the outage | leader to member | delegations | escalations of caches | streams and escalations of gateways and replicas | clients |
| --- | --- | --- | --- | --- | --- |
| 0 to 5 | 63 | 164 | 376 | about 140 | 145 |
| 5 to 10 | 71 | 106 | 124 | about 330 | under 30 |
| 10 to 15 | 56 | 58 | 28 | 0 | 0 |
| 15 to 20 | 817 | 94 | 2 | about 30 | under 2 |
| 20 to 25 | 602 | 109 | 13 | about 50 | under 5 |

The leader sent 6.5 MB of new entries, and 13 copies of one probe between 4 and 17 s.

| build | runs | repeated entries | age of the caches 30 s after the outage |
| --- | --- | --- | --- |
| 60f5695e, no gap occurred | 5 | 0 | under 0.2 s |
| 60f5695e, a gap, and one leader | 4, of which 3 injected | 8.7 to 13.7 MB | 14 to 27 s |
| 60f5695e, an injected gap, and the leader changed | 3 | 0 to 5.8 MB | under 0.2 s |
| Fixed, nothing injected | 3 | 0, 0 and 1.6 MB | under 0.2 s |
| Fixed, an injected gap, and one leader | 6 | 0.9 to 1.2 MB | under 0.2 s in five, and 2.0 s in one |
| Fixed, an injected gap, and the leader changed | 3 | 1.0 to 3.2 MB | under 0.2 s |

The script's outage is not total: r3 still received 160 to 300 KB/s in those 5 s.
