# The TypeScript client threw once commit indexes passed 2^53

- **Found by:** a review of the recorded limits (model-labelled).
- **How it showed:** with the ceiling of PostgreSQL's indexes at 2^53, a `get` rejected with `RangeError`. That takes about 8,000 snapshots, and 407 days at the earliest.
  By the code, so would a commit that was written, but PostgreSQL takes no `FCOMMIT`, and the embedded source starts 10^14 commits below that at the latest.
- **Cause:** `version`, `asOf`, floors and commit indexes were `number`s, and ioredis parses integer replies into them.
- **Fix:** floors, tokens and cookies use `bigint`. Under the option `TEXTINDEXES`, which `FDESCRIBE` announces, a cache sends an index from 2^53 as a string. The client returns such an index as a `bigint`, and any other as a `number`.
- **Rejected:** the declared type `number | bigint` would stop programs from compiling. A rounded `number` would make different versions equal.
- **Tests:** `TestTypeScriptKeepsLargeIndexesExact`, and "an index from 2^53 stays exact" in the package, which replaces the reply of a commit.
- **Cost:** 18 bytes in each request. From 2^53 the declared type is not the actual one, so a program's own arithmetic or `JSON.stringify` throws `TypeError`. `JSON.parse` rounds a version in a view's row.
