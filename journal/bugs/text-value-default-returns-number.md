# A text column that is mapped with `value` lost digits through `??` or a literal

- **Found by:** an independent test (model-labelled), area postgres, as the remainder of `text-value-indexes-map-as-number.md`.
- **How it showed:** `row ?? "none"` and `{"sku": row}` output the text `4.10` as `4.1`, and `"1042" in map(1..1, row)` was false. `postgres check` passed the view.
- **Cause:** The check listed the operations that take a value as text, and each fix had added some.
- **Fix:** It lists the uses that show a value not to be text, and reports all others. Those uses are a plain copy, a named member, an operand for which a string is an error, `float`, `int`, a comparison with something that is no string, and a default that is none.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** More views are refused, such as `len(row)`, `row[0]`, `[row]` or `max(row)`, even if the column holds only JSON. It must then be mapped under `columns`, converted with `float`, or have the type `json`.
