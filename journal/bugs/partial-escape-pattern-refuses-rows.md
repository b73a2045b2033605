# A pattern with a partial escape passes the check and refuses rows (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it shows:** `start matches '^(18|19)%'` and `code matches '^a%3[Aa]'` fail the rows whose encoded key part they match, in 3 of 3 runs. It is a regression of [the decoding for `matches`](view-comparison-passes-check-remainder.md).
- **Cause:** `wrapMatcher` recognizes only whole escapes, and fails a row if the encoded and the decoded text give different results.
- **Why it is open:** such a `%` can be meant for either text, and a wrong choice is a wrong answer. No fix was attempted. A whole escape or the column's field avoids it.
- **Test:** `test/knownbugs/testdata/postgres/partial-escape-pattern-refuses-rows/regression`, an expected failure.
