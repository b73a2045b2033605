# An equality in a joined placeholder's predicate changes `len` of its operand (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `any([1], start == earliest.start || len(earliest.start) == len(earliest.end))` joined a wrong row. The fresh sum was 11 instead of 110, in 3 of 3 runs.
- **Cause (from the code):** all occurrences within a predicate share one variable, so `decodeEqualityOperands` also decodes the argument of `len`.
- **State:** open, and no fix was tried. It is a regression from [the fix of a plain equality](join-condition-decodes-one-side.md), which was kept: of 200 such views, it raised those that equal SQL from 70 to 200.
- **Test:** the expected failure in `test/knownbugs`.
