# A member that catches up can keep its region's link saturated (open)

- **Found by:** a model-labelled test of 235ee9a5. It is a remainder of [remote-reads-keep-region-stale](remote-reads-keep-region-stale.md): b923b30d did not recover either, in one run.
- **Promise:** a cut-off region catches up unaided (C27). The known issues say about 18 s after an outage of 14 s.
- **Trigger:** `overload/remote-reads-keep-region-stale` with `PERIOD_COUNT=4`, and `READ_RATE` 150 or 600. It is a race.
- **Repeats:** of 8 runs, 3 were current within 14 s, 2 after 21 to 35 s, and 3 were not when the run ended after 35 or 40 s. The cores were 38% to 74% idle. About 97% of the reads were refused meanwhile.
- **Evidence:** in one such run the region's member received 20 MB in 28 s, which filled the link, while its age rose by 1 s each second. Without the limit it received 38 MB more. Its backlog was about 11 MB, and no snapshot was logged.
- **Suspected cause:** the leader sends the same entries several times. It may have 32 MiB in flight, and `stripRepeatedProbe` covers only one index in `StateProbe`. The leader also changed twice in that run. This is not confirmed.
- **Suggested fix:** count the repeated bytes for each follower, and limit the bytes in flight to what the follower has acknowledged in the last second or two.
