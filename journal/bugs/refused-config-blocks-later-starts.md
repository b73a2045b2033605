# A refused configuration blocked the later starts

- **Found by:** a model tester.
- **How it showed:** after `cluster up` had failed with a PostgreSQL file in an embedded cluster's directory, it failed without `--config` too.
- **Cause:** the supervisor saved the file before any node had accepted it, and passed that copy to later starts.
- **Fix:** without `--config` it takes the latest configuration in the nodes' data directories. That also repairs a directory that is already blocked.
- **Test:** `TestRefusedConfigurationBlocksNoLaterStart` in `cmd/freshpath`.
- **Cost:** None.
