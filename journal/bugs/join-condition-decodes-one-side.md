# A joined placeholder's condition decoded only one side

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** in `<start == earliest.start ? 2 : 1>`, a `time` key part was unequal to the same part that a view had selected. The fresh sum was 110 instead of 1100, in 3 of 3 runs.
- **Cause:** conditions decoded key parts, but not selected ones. [An earlier fix](escaped-constant-encodes-join-condition.md) extended that to results with an escape.
- **Fix:** `decodeEqualityOperands` decodes a variable that `==` or `!=` compares directly with a decoded one of the same format. It causes [a rarer wrong answer](join-equality-changes-length-in-predicate.md).
- **Test:** `TestJoinConditionDecodesSelectedKeyPart`.
- **Remainder:** [other operands](join-condition-decodes-one-side-remainder.md).
