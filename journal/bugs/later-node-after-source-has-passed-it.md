# A node with lost commits went unnoticed once the source had passed its index

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** a sole member rebooted on an old disk and committed past a stopped head. The head resumed by index, and an acknowledged price read fresh with its old value.
- **Cause:** a position was an index, which names two histories after such a start.
- **Fix:** each log entry has a random number of its proposer's process. The state machine hashes a new ID whenever that number or the term changes, and keeps the last 512 with their first indexes. The term alone repeats on an old disk. The number alone misses a branch of empty entries, which take commit indexes too.
  Each stream sends that lineage before the frames that it covers, and the subscriber compares it with its own. A check by the publisher of one presented ID would miss a publisher that is still behind, whose watermarks the subscriber takes. Replicas store the lineage in a private row, and builders in a file that precedes their log.
  A subscriber with a conflict takes no frame, and dials the members, which it may never do otherwise. They stop for `a newer data directory` if their own lineage contradicts it.
  A node without a lineage adopts one only from an upstream that has reached its position, and drops its own after changes from an upstream that has none. Either would otherwise stop a healthy source.
  For fills, see [cache-fills-from-lost-history](cache-fills-from-lost-history.md).
- **Test:** `TestNodeOfLostHistoryStopsSourceThatHasPassedIt` in `internal/control/node`, for a head, a replica and a builder below a gateway. `TestLineageTellsHistoriesApart` in `internal/role/source/embedded`, and `lineage_test.go` in `internal/stream`.
- **Cost:** log entries have version 3, and up to 10 more bytes. Each subscription gets up to 9 KiB at its start, and again twice for each election. A subscriber that is over 256 terms behind resets.
