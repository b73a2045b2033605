# Filters whose operands can never be equal passed both checks

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** `recall != true` kept a recalled product, whose whole `value` is the string `t`. `store == row.origin_id` and `store in [1, 2]` dropped every row, because a key part is a string.
- **Cause:** Only `==` and `!=` compared the types of their operands, and every field had any type.
- **Fix:** The compiler records what each side of a comparison or of `in` can be, also through `??`, `?:` and `#`. `config check` refuses a key part beside a number or a boolean.
  `postgres check` applies each column's type and spelling, which covers `flag == "true"` for a key part, and a timestamp's key part beside a field.
- **Test:** `TestTypeErrorIsRefusedInFileAndLoadsInStoredConfiguration` and `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** Such a view is refused. On the embedded source a stored one still loads, and a field has no type to check.
