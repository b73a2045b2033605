# `--allow-stale` omits members that have adopted a topology without them (open)

- **Found by:** an independent test (model-labelled), area operator.
- **How it shows:** with the declaring members stopped after `one history`, `export --allow-stale` takes a head's rows at as_of=60, although three running members are at 80.
- **Cause:** [those members adopt the declaring side's topology](declare-lost-misses-unlisted-majority.md), and `listSnapshotNodes` asks only listed nodes.
- **Fix:** none has been tried.
- **Test:** the expected failure in `test/knownbugs`.
