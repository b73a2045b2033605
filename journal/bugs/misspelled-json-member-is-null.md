# A misspelled field read as null in a view

- **Found by:** a review of the documents (model-labelled).
- **How it showed:** A view that read a field which its input never has passed every check, and its sums and filters took null.
- **Cause:** Only the names of mapped columns were checked.
- **Fix:** Two more cases have a schema. A member of a column whose type has none, also after a migration from `jsonb`, blocks the view. A field that the view below does not output is refused in a file.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`, `TestFieldThatViewBelowLacksIsRefusedInFile`.
- **Cost:** Such a view is refused. A stored one with the second mistake still loads, and reads null.
- **No fix for JSON:** In one execution `row.details.coupon` is a misspelling of `voucher`. In another it is an optional member that no order has had yet. The configuration, the catalog and every row are the same bytes, and the second must be served, with null. SQL's `details -> 'coupon'` is null in both too.
