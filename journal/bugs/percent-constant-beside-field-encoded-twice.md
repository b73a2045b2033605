# A joined placeholder encodes a constant with escapes twice (open)

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** the join `fee:<store>:<row.moved ?? (start[0:2] + '%3A00%3A00')>:<id>` was fresh and null for a row without `moved`. ef616db finds that row, but misses those with `moved`, so this is a regression of [the alignment](omitted-tag-braces-skip-comparison-check.md).
- **Cause:** a field is plain text, so the key part is decoded and the whole result encoded, which makes `%253A`. The same happens without a field if the pattern has the literals of the joined table's keys.
- **Why it is open:** no fix was attempted. `'%3A'` can be meant as plain text, and the two earlier rules that guessed this each caused regressions. Undoing the alignment would make every such join on a field with a separator miss its row. The constant `':00:00'` finds the row.
- **Related:** seen once, also on ef616db: `store:<row.flag ? nil : store>` does not [encode a hash tag anew](omitted-braces-tag-join-misses-percent.md), because `describeExpression` drops `TagFormat`.
- **Test:** `test/knownbugs/testdata/postgres/percent-constant-beside-field-encoded-twice/run`, an expected failure.
