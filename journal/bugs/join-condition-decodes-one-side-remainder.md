# A joined placeholder decodes a key part, but not each other operand (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **Why it is open:** [the fix](join-condition-decodes-one-side.md) covers only direct equality, which decoding preserves. No wider fix was attempted, because it would change the text that slices and constants of correct views get.
- **Test:** `test/knownbugs/testdata/postgres/join-condition-decodes-one-side-remainder/regression`, an expected failure.

| joins a wrong row or none | cause (from the code) |
| --- | --- |
| The condition `start == (earliest.start ?? '')` | The selected key part is no direct operand, so it stays encoded. |
| The condition `lower(start) matches '^18%3a'` | The computed text is decoded, and the pattern is not. Beside a result with an escape, it is a regression of [an earlier fix](escaped-constant-encodes-join-condition.md). |
| `row.moved ?? split(start, '%')[0]` | `start` is decoded beside the field, so it has no `%`. The finder reports that a95a575 serves it correctly. |
