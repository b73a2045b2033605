# A mapping with `columns: []` served every column

- **Found by:** a model tester.
- **How it showed:** a table that was mapped only for the existence of its rows returned `password_hash` to every reader of its path. No check warned.
- **Cause:** the parser did not distinguish an empty or null field from an omitted one, whose default is the widest.
- **Fix:** `Field.RejectEmpty` refuses an empty `columns` or `value`, and an empty `where`, `select`, `aggregate`, `top` or `order_by` of a view. The error names the repair.
  A stored configuration still loads with its old meaning, so that its cluster starts.
- **Test:** `TestEmptyFieldIsAcceptedOnlyInStoredSettings`.
- **Cost:** a file with such a field needs an edit before its next `config apply`.
