# A session read a table backwards after its path was renamed

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** a connection that had seen a transaction read the old value of its other key.
- **Cause:** floors are kept by path name.
- **Fix:** a connection gives its highest floor to a path that gains a table. The settings have a paths version, which changes when a table leaves its path. A session, token or cookie from under another applies its highest floor to all paths, and the option `PATHS` covers a Python or TypeScript client whose description is old.
- **Test:** `TestReadFloorFollowsTableToAnotherPath`, `TestFloorFollowsItsTableToAnotherPath`, `TestFloorOfAnotherPathsVersionAppliesToEveryKey`, and a case in each client package.
- **Cost:** after a forced move, sessions can wait once on lagging paths. The settings have the new field `paths_version`.

## Review

Model-labelled, by a model that did not write the text above. A caller that passes its own floors without `PATHS` can still read a moved table backwards (`history/own-floor-misses-moved-table`).

- **Attempt, not kept:** once any table had moved, each `FLOOR` without `PATHS` applied to all keys. The script passed. But a cut-off cache then refused a key within its budget for the floor of an unrelated path, and would after every later change too.
  A caller that sent only the floor of the key's new path still read the old value. Each case ran once.
- **Two executions:** in A a new session reads the key. In B the session has seen it under its earlier path, and sends the floor of the present one, which is zero. The requests are equal, and A must be answered within the budget.
  No minimum floor at the cache covers B, because the caller can file as-ofs under the earlier path for any time after the move.
