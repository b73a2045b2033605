# A page lacked a row before a `TRUNCATE` (open, not reproduced)

- **Found by:** the random test of migrations, seed 115069 with `none added_column new_partition`, on an overloaded host.
- **How it showed:** a fresh page of an unpartitioned table lacked a row with a TOAST value, at an as-of before a `TRUNCATE` with DDL.
- **Cause:** unknown. A minute earlier, the binary under its two connectors had been replaced by another unreleased build, which decodes large transactions differently under the same cluster version. That may explain it, and so may a bug in the pages of outdated tables.
- **Tried:** 37 episodes from the seeds 115060, 115069 and 115075, on one binary, had no violation. A seed fixes the statements, but not their timing.
- **Tried later:** 748 episodes on PostgreSQL 17 and 18 had no violation, 272 of them with these triggers or `reload`. A denser mix of `TRUNCATE`, DDL and pauses had no wrong page in 2.4 M answers,
  0.5 M of them with one connector on 681ca51c. It found [another bug](snapshot-read-returns-replaced-row.md), which pages cannot reach.
