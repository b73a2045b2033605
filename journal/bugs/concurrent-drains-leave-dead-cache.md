# Two concurrent drains gave up both working caches

- **Found by:** an independent test (model-labelled), area core.
- **How it showed:** with one of three caches paused, two `topology drain` commands were both stored without `--force`, and every read was refused.
- **Cause:** each command checked the alternatives in the topology that it had fetched, and the leader applied its change to a later one.
- **Fix:** a drain or removal names those alternatives, and the leader refuses it unless all are still active. The command then fetches the topology and checks again. A condition on the version would let many joining nodes starve it.
  `cluster restart` stores nothing, so by the code two concurrent ones can still restart two siblings at once. Both return by themselves.
- **Test:** `TestConcurrentDrainsKeepAReadyCache` in `cmd/freshpath`.
- **Cost:** one more optional field of a change.
