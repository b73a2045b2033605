# Members that a declaration did not know give way if their names have been used again (open)

- **Found by:** a lead of an independent test (model-labelled), area operator.
- **How it shows:** as in [the declaration that does not know three members](declared-epoch-of-two-replaces-majority-remainder.md), but the declaring side grows again with the same names and addresses.
  When those members start on their original disks, they move their history to `lost-history`. With other names, the source stops for `one history`.
  With the same names at other addresses, the three kept their history for the 15 s of two runs, and the declaring side kept serving.
- **Cause:** `historyRank.omitsMember` exempts a voter of the later epoch, and a member is identified by its name alone.
- **Fix:** none has been tried. The disk looks like an old copy of a current voter, which must not stop a working source. To tell them apart, each join would need an identity of its own.
- **Test:** the expected failure in `test/knownbugs`.
