# On macOS, ages omitted sleep

- **Found by:** an earlier audit (model-labelled), from the code.
- **How it showed:** the documents stated it. A node or a Go client that had slept understated its ages by that time.
- **Cause:** it used Go's monotonic clock, which stops during sleep there.
- **Fix:** it reads `CLOCK_MONOTONIC_RAW`, which Apple's C library implements with `mach_continuous_time`.
- **What remains:** only Linux resets a connection whose expired reply is unacknowledged. A clock that is off by over 4,000 ppm on every node cannot be told from a right one.
- **Test:** none. It compiles for macOS, and has not run there.
- **Cost:** not measured.
