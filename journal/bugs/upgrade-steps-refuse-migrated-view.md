# The upgrade steps from cd0fa5f failed for a view that is migrated to `split: first`

- **Found by:** a model tester.
- **How it showed:** `cluster up --config` and `config apply` refused the pasted view until `cluster finalize`, which the steps run last and which needs a running cluster.
- **Cause:** `split` needed cluster version 2, so that earlier binaries could parse the configuration.
- **Fix:** the check is deleted. The upgrade from cd0fa5f is a full stop without a rollback, and 681ca51c parses `split`.
- **Test:** `TestMigratedSplitNeedsNoFinalizedUpgrade`, which replaces the test that required the refusal.
- **Cost:** none.
