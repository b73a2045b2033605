# On PostgreSQL, a copy that has run on other ports keeps its original from starting (open)

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the directory of a stopped `cluster up` was copied, and the copy ran once with another `--base-port`. The original then failed, and advised the earlier flags although they were unchanged, in 3 of 3 runs. It started with the copy's ports.
- **Cause (from the code):** `checkNotCopied` accepts a copy without joined nodes, but the database also passes the copy's topology to the original.
- **State:** open, and no fix was tried.
- **Test:** the expected failure in `test/knownbugs`.
