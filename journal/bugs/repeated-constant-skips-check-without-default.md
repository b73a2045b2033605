# A constant on both sides of a comparison skips `postgres check` (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `max(row.opens, '09:00') == '09:00'`, the same with `?:`, and `(row.delay ?? '1 day') == '1 day'` passed the check and counted fewer rows than SQL, in 3 of 3 runs.
- **Cause (from the code):** `isOwnDefault` takes each constant of a side for a sentinel of null.
- **State:** open. a5afd78 refused these views, but [also correct ones](null-sentinel-default-refused.md), so that rule was undone.
- **Test:** the expected failure in `test/knownbugs`.
