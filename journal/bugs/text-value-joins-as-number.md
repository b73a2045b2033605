# A text column that is mapped with `value` joined as a number

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** `product:<row>` gave the SKU `4.10` the price of product `4.1`, and `52E3` that of `52000`.
- **Cause:** A view takes a whole value as JSON if it is valid JSON, whatever the column's type. The stored rows cannot even tell the text `"a"` from `a`.
- **Fix:** The check accepts a whole value as a placeholder, of a join or of the output key, only for the types whose text is no JSON or the JSON of its value. It also knows that such a boolean or timestamp has PostgreSQL's text.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** A view with a whole `text` value in a key is refused, even if no value is JSON, until the column is mapped under `columns`.
