# A view that ordered an enum passed `postgres check`

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** with `ENUM ('unpaid', 'sent', 'delivered')`, `row.state >= 'sent'` kept the unpaid order and gave the delivered one as fresh and absent. SQL does the opposite.
- **Cause:** a view orders the labels as strings, and the check of spellings had no case for an enum.
- **Fix:** the check refuses an enum in `<`, `<=`, `>`, `>=`, `min`, `max` and `top.by`. Other strings, such as `inet` or text under a locale's collation, are still ordered by their bytes.
- **Test:** `TestOrderOfEnumIsRefused`.
- **Cost:** such a view is refused even if its labels are in alphabetical order, until it applies `string()`.
