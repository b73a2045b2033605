# Members that a declaration did not know give way if their names have been used again (open)

- **Found by:** a lead of an independent test (model-labelled), area operator.
- **How it shows:** as in [the declaration that does not know three members](declared-epoch-of-two-replaces-majority-remainder.md), but the declaring side grows again with the same names and addresses.
  When those members start on their original disks, they move their history to `lost-history`. With other names, the source stops for `one history`.
  With the same names at other addresses, the three kept their history for the 15 s of two runs, and the declaring side kept serving.
- **Cause:** `historyRank.omitsMember` exempts a voter of the later epoch, and a member is identified by its name alone.
- **Failed attempt:** the membership recorded the epoch of each join, which also gave the two growths different hashes. A member whose name had joined in a later epoch than its disk's kept its history, and the others did not stop for it.
  The script passed: the three waited for `one history`. But a recovery does not end while any member reports a conflict. With only one original disk back, and a reboot of the first two members 8 s apart,
  the source had no leader, although four of its five members ran on current disks (one run). One old disk must not stop a working source, so the change was dropped.
- **Test:** the expected failure in `test/knownbugs`.
