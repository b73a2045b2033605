# A second cluster on the same database stopped the first

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** it terminated the first one's connections and started snapshots, and most reads were refused. After the first fix, about 78% still were.
- **Cause:** the ownership of the settings was checked only before a snapshot, after those steps. The second cause came with the rule that a member's evidence is in one volatile directory. The newcomer adopts the database's cluster ID, and so withdraws the directory of the node with its name on the same host. That connector then failed each session, because it could not save its last published commit. A full or emptied `/dev/shm` did the same. The terminated connections were the newcomer's.
- **Fix:** the ownership is checked before a session changes anything. A connector that cannot replace the file deletes it and continues.
- **Test:** `TestSecondClusterLeavesTheFirstAlone`, `TestConnectorStreamsWithoutItsVolatileDirectory`.
- **Cost:** a connector with an empty disk waits until it has the settings of another node, unless its files equal them. One that has lost its volatile directory restarts as after a reboot.
