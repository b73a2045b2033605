# The settings kept only 256 removed nodes

- **Found by:** a model's reading of the code. It was not run on a cluster.
- **Effect:** after a larger removal, `config apply` and `credential revoke` did not notify the other nodes, which could still run.
- **Cause:** removed nodes shared the limit of revoked credentials, although a fleet has had 841 nodes.
- **Fix:** the settings keep 2,048 removed nodes. Beyond that the oldest are still dropped.
- **Test:** `TestRemovalOfALargeFleetRecordsEachNode`.
- **Cost:** larger settings, and more addresses for those commands to try, after over 256 removals.
