# A text key is joined as a timestamp

- **Found by:** an independent test (model-labelled), area postgres.
- **How it shows:** `2024-01-01T00:00:00` in a `text` column joins the key `2024-01-01 00:00:00` of another, if that row has no field for its key column. The reverse holds for a key part without a field and a view's group.
- **Cause:** A builder has no SQL types, and these bytes are also those of two equal timestamps. A refusal would stop every join on a timestamp to a `value` mapping.
- **Open.** A fix has to send the types of key columns to the builders, for example in the status rows.
