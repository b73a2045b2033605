# `cluster host` started no node on a full disk

- **Found by:** an independent test (model-labelled), area operator's tools, as a lead from the code.
- **How it showed:** on a full tmpfs it exited with `no space left on device`, although its cache and builder need no space to serve.
- **Cause:** each start rewrote the supervisor's copies of the topology and configuration, and a failure to write `cluster.json` was fatal.
- **Fix:** an unchanged copy is not written, and `cluster.json` is retried every second. On the same tmpfs the cache answered fresh, and `--dir` worked once there was space.
- **Test:** `TestHostStartsOnADiskThatTakesNoFile` in `internal/control/localcluster`.
- **Cost:** None. A changed topology file still needs space.
