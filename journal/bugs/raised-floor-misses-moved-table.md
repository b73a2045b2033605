# A raised floor missed a table that had just moved to its path

- **Found by:** a review (model-labelled).
- **How it showed:** with a description from before the move, Python and TypeScript answered a read of the table below the floor that `raise_floor` had given its new path.
- **Cause:** a read of base tables sent only the floors of the paths that the description gave them.
- **Fix:** every read sends the floors of `raise_floor`, which the cache expands with its own configuration. The Go client's reads already name the path of each key.
- **Test:** the case on a table that has just moved, in each client package.
- **Cost:** three arguments in each read for each path that a session has raised.
