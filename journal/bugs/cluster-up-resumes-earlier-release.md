# `cluster up` resumed a copy from before a growth, if cd0fa5f had written it

- **Found by:** a model's review of the known issues.
- **How it showed:** a source grew from one member to three, and the copy of its first directory then [lost an acknowledged write](../limits-without-a-fix.md).
- **Cause:** such a directory does not record whether its source can grow. `cluster up` ran `source resume` for it, and made it standalone.
- **Fix:** both calls are deleted. `cluster up` logs the command and waits, as it does for every other source that can grow.
- **Test:** `TestClusterUpResumesNoSourceThatCanGrow` in `cmd/freshpath`, which had expected the calls.
- **Cost:** a directory of cd0fa5f with one or two members needs one `source resume --standalone`, unless 681ca51c has run on it.
- **What remains:** the copy of a whole directory with a standalone source, or with three members, is served. All of its nodes are equally old.
