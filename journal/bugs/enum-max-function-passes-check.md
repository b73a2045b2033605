# The functions `min` and `max` over an enum passed `postgres check`

- **Found by:** an independent test (model-labelled), area postgres. It is a remainder of [enum-order-comparison-passes-check](enum-order-comparison-passes-check.md).
- **How it showed:** with `ENUM ('unpaid', 'sent', 'delivered')`, `max(row.reported, row.confirmed)` was fresh with `unpaid`. SQL's `greatest` gives `delivered`.
- **Cause:** the check covered the aggregates `min` and `max`, but not the functions of the same names.
- **Fix:** it also covers their arguments and the elements of those, also through `filter` and `map`. Views have no other function that orders.
- **Test:** `TestOrderOfEnumIsRefused`.
- **Cost:** such a view is refused even if its labels are in alphabetical order, until it applies `string()`.
