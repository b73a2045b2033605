# A pattern with only the start of a separator skipped the check of comparisons

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** with `from: member:{<tier>}<rest>` over `member:{tier}:id`, the order of the enum `tier` passed `postgres check`.
- **Cause:** a placeholder was [a substring](partial-key-part-comparison-refused.md) unless the whole separator followed it.
- **Fix:** the separator's first byte suffices, because a value has it escaped.
- **Test:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
- **Cost:** none.
