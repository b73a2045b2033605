# A running import can still miss a start of every node on an old copy

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the import exited with 0 while rows were absent, in 3 of 3 runs of each case: a copy from after its last status call (80 of 3,000 rows), a sole member that had been replaced (800), and no reachable member (820).
- **Cause (from the code):** `checkSource` compares only the point at `LineageIndex`, and accepts the absence of an answer. The members are read once.
- **State:** open. It remains from [running-import-hides-old-copy](running-import-hides-old-copy.md), and no further fix was tried.
- **Test:** the expected failure in `test/knownbugs`.
- **Since then:** ended by [a marker row](../import-marker.md). The script is a regression test.
