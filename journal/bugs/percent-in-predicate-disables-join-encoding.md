# A `%` in a predicate disables the encoding of a joined placeholder (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** the join `fee:<store>:<find(row.slots, #.discount != '100%').start>:<id>` was fresh and null in 3 of 3 runs.
- **Cause (from the code):** a predicate is compiled without `isInCondition`, so its constant counts as encoded text of the result, and `18:00:00` is not encoded.
- **State:** open, and no fix was tried. It remains from [a similar bug](percent-in-condition-disables-join-encoding.md). A predicate whose value cannot reach the result should count as a condition.
- **Test:** the expected failure in `test/knownbugs`.
