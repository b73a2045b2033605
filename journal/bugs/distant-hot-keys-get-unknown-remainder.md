# With regions 950 ms apart, writes to a shared key fail (open)

- **Found by:** the author of the first fix (model-labelled), area histories.
- **How it showed:** 6 of 12 writes of one key through three caches got `UNKNOWN` or `UNAVAILABLE`.
- **Cause:** see distant-hot-keys-get-unknown.md. A write that waits for another cache's confirmation can also pass its ordering deadline.
- **Fix:** none. The confirmation prevents a lost write, and the 3 s are part of the interface.
- **Test:** the expected failure in `test/knownbugs`.
