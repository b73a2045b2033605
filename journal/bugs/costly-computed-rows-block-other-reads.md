# Small rows of a costly computed view held a cache for seconds

- **Found by:** a model tester.
- **How it showed:** one `FMGET` of 500 rows of about 25 ms each took 11 to 17 s, and reads of another table on the same connection between caches were refused.
- **Cause:** the work of a row was measured in bytes. So about 2,500 small rows ran on the connection's goroutine, without a deadline. A builder evaluated joined rows in the same way.
- **Fix:** a row's steps count as its work. An inline evaluation stops at the remaining work, and a worker repeats it under the deadline.
  A builder records the most steps of a row, and reads inline only if all keys would fit with that.
- **Rejected:** measuring time, which needs a clock for each row and cannot stop one row.
- **Tests:** `TestResidentReadLeavesCostlyRowsPending`, `TestCostlyRowsAreNotEvaluatedInline`.
- **Cost:** up to 262,144 steps of a read are repeated. One costly row moves a builder's reads of that view to a goroutine until the next load.
