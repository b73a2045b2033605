# A pipeline that is closed in a short stall overwrites a newer write (open)

- **Found by:** the author of the first fix (model-labelled), area histories.
- **How it showed:** as long-tail-hides-closed-connection.md, with a pause of some tens of milliseconds and a client that closes at once: 3 of 3 rounds.
- **Cause and fix:** that entry has the argument, and two fixes that are left to try.
- **Test:** the expected failure in `test/knownbugs`.
