# The TypeScript client throws once commit indexes pass 2^53 (open)

- **Found by:** a review of the recorded limits (model-labelled).
- **How it shows:** with the ceiling of PostgreSQL's indexes at 2^53, a `get` rejects with `RangeError`. Nothing is rounded or lost. That takes about 8,000 snapshots, and 407 days at the earliest.
- **Cause:** `version`, `asOf`, floors and commit indexes are `number`s, and ioredis parses integer replies into them.
- **Fix:** none is built. `bigint` results would break programs that store or compute with them, need exact replies from ioredis, and leave `price_version` in a view's JSON inexact.
  Smaller jumps at the source would serve every client: see postgres-assumptions.md.
- **Test:** the expected failure in `test/knownbugs`.
