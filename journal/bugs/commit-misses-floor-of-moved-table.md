# A session missed its own commit to a table that had just moved

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** it committed at index 8, and read the old value at as-of 6.
- **Cause:** the commit resolved its paths before a refresh of the routes, and raised them after the session had followed the new ones.
- **Fix:** a commit or read that spans a change of the paths version raises the floor of all paths, in all three clients.
- **Test:** `TestCommitCoversTableThatMovesDuringIt`. Python and TypeScript have the cases on a table that moves during a call.
- **Cost:** none.
