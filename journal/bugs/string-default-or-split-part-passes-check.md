# String defaults and split key parts pass the check and differ from SQL (open)

- **Found by:** a review (model-labelled) of the fixes for [defaults](default-skips-comparison-check.md), [split parts](full-pattern-splits-checked-column.md) and [later colons](later-colon-skips-comparison-check.md). No fix of these remainders was attempted.
- **Test:** `test/knownbugs/testdata/postgres/string-default-or-split-part-passes-check/regression`, an expected failure.

| how it shows | cause | why it is open |
| --- | --- | --- |
| `(row.country ?? 'DE') == 'DE'` misses `DE` in a `char(3)`. | The check takes it as a test for null. | Each string is a valid value, so a refusal would hit every sentinel. |
| `id == '1'` is false with `dated:<day>-<id>`. | `day` ends at its first hyphen, and `id` holds its remainder. | The split is documented, and the pattern can be meant so. |
| `row.day == '2027-03-01'` is false above a view that selects that `day`. | The check knows the separator only in the view whose `from` has it. | As for [the refusal with this cause](selected-substring-refused.md). |
| `code == row.code` is false for `a:b` with `coded:<code>/<rest>` over `coded:<code>/<day>:<id>`. | The part has no alignment, so it is not decoded. | Another alignment changes joined keys and fingerprints. |
