# A cache that every member throttled never advanced

- **Found by:** seed 2529 of the simulation, one of 4,400. It was not run on separate processes.
- **How it showed:** with `max_bypass_bandwidth: 48KiB`, and replicas whose logs began after its position, a cache moved between two members every 200 ms. It was still at its position 30 s after the faults, and refused its reads.
- **Cause:** a throttled stream took any other member as better, since that one was young. Each move restarted the wait for the same frame, and while a move was possible the stream did not reset from a replica.
- **Fix:** a stream tries each member once for one frame. It then stays, or resets from a replica.
- **Second fix:** a frame that waited for over 3 s met the timeout of a silent upstream in every attempt, so without a replica the test failed in 27 of 30 runs. That timeout now doubles for each attempt at one position, up to 96 s.
- **Test:** `TestStreamThatEveryMemberThrottlesRecovers` in `internal/stream`.
- **Cost:** without a younger replica, a stream can wait as long for a member that has fallen silent while it throttled.
