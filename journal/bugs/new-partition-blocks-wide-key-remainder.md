# A partition with the default identity blocks a table with a wide key

- **Found by:** an independent test (model-labelled), as the remainder of [wide keys](new-partition-blocks-wide-key.md).
- **Symptom:** where the operator sets the identity of each partition, one without it blocks the table.
- **Cause:** an update of such a partition does not send the old value of the extra key column, so the connector cannot tell which key to delete.
- **State:** open. To serve the table until the first update would turn the block into a reload for each update. An index from the primary key to the key would serve it, but changes the Store's format, the patches and every load.
  The refusal names the statement that ends it.
- **Test:** the expected failure in `test/knownbugs`.
