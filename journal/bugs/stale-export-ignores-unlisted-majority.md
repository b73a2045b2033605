# `--allow-stale` omitted members that had adopted a topology without them

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** with the declaring members stopped after `one history`, `export --allow-stale` took a head's rows at as_of=60, although three running members were at 80.
- **Cause:** [those members adopt the declaring side's topology](declare-lost-misses-unlisted-majority.md), and `listSnapshotNodes` asked only listed nodes.
- **Fix:** it also asks the omitted nodes. The export has as_of=80, with `--address` of one of the three or of the head.
- **Test:** `TestRecoveryCommandsReachOmittedMembers` in `cmd/freshpath`.
- **Cost:** up to 4 s more if nodes time out.
- **Limits:** a listed member, a head or the node at `--address` must have known the omitted members.
