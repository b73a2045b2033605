# Members of an abandoned cluster stop the one that was restored from its backup (open)

- **Found by:** an independent test (model-labelled), area the stop of a second cluster.
- **How it showed:** two of three members had been replaced, and the replacements were paused. The backup was restored from the original topology file. When the two resumed, all restored members stopped, in 3 of 3 runs.
  `status` suggested emptying them. `declare-lost` ended the outage, and kept a write from after the restore.
- **Cause:** `detectSecondCluster` takes an unchanged membership for an accidental start. A restored cluster has one too.
- **State:** open, and no fix was tried. It is a regression from [the fix of a lost write](replaced-members-start-second-cluster.md), which was kept because that bug was worse.
- **Test:** the expected failure in `test/knownbugs`.
