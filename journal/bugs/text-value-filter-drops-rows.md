# A text column that is mapped with `value` was a number in comparisons

- **Found by:** an independent test (model-labelled), area postgres, as the remainder of `text-value-joins-as-number.md`.
- **How it showed:** `where: row in ["4.10", "1042"]` dropped both rows, and `<string(row)>` joined `4.10` to `4.1`.
- **Cause:** The check reported only a whole value that reached a placeholder unchanged.
- **Fix:** It also reports one that is compared with what can be a string, or is passed to `string`. Every other operation on strings fails the row for a number.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** Such a view is refused until the column is mapped under `columns`. A value that is only copied, ranked or computed with is still JSON if it is valid JSON, since `text` and `bytea` columns hold documents.
