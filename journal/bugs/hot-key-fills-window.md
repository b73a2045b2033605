# One hot key pushed every other key's change out of a cache's window

- **Found by:** the project, on restoring a test that [a redesign had deleted](../audit.md#changed-tests-since-c8f533c).
- **How it showed:** with lagging replicas, two keys were rewritten with four times the window's limit. A miss of another key was then refused, although the cache's stream was current.
- **Cause:** the window kept every value of a key, and at its limit dropped the oldest changes of all keys.
- **Fix:** at its limit it first releases the values that have a later change, from the oldest on, and leaves the newest quarter whole for pinned reads. Small values still fill it, at 144 bytes and the key for each change.
- **Test:** `TestHotKeyDoesNotFillTheWindow` in `internal/role/cache`.
- **Cost:** only at the limit, one lookup and up to two copies for each change.
