# A percent-encoded key part was compared with a constant without escapes

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** over `slot:{store}:start:van`, `start >= '18:00:00'` passed `postgres check` and counted 1 of 3 rows. The check refused `'18%3A00%3A00'`, which matches.
- **Cause:** a key part keeps its escapes beside a constant, and the check did not know the part's format.
- **Fix:** the check requires the escapes in the constant, unless the expression decodes the part or its type cannot hold the separator. It checks the spelling of the decoded constant.
  Decoding the part instead would have changed the result of each view that has the escapes in its constant, as the manual says.
- **Test:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
- **Cost:** such a view is refused, also for a `text` column whose present values have no separator.
