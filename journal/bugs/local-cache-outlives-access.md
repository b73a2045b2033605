# The local cache answered after its credential had lost access

- **Found by:** a model tester, once and without a script.
- **How it showed:** 7 s after a table, or a view's input, had moved to a path that the credential lacks, `Get` still answered from `LocalCacheBytes`.
- **Cause:** an entry was bound to its view's definition, and not to the paths that a read needs.
- **Fix:** it is bound to the table's path too, and to a view's exposed paths, which the description now lists.
- **Test:** `TestLocalEntryEndsWhenItsTableNeedsOtherAccess` in `internal/client`.
- **Cost:** during an upgrade, a client misses the entries of views when it takes its description from a cache of the other release.
