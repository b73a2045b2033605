# A join on PostgreSQL missed the row of a foreign key

- **Found by:** an independent test (model-labelled), area views.
- **How it showed:** Joins on a `timestamptz`, a `numeric(4,2)` and a text with `%` gave fresh nulls.
- **Cause:** Mappings spell keys from the column's text output, with percent-encoding. Joins spelled them from the JSON field, without it.
- **Fix:** A join encodes its placeholders by the layout of the joined table. If no row has that key, it tries the other spelling of booleans and timestamps, and finds numbers of any scale through derived alias rows. Text never matches as a number. A first fix gave mappings the spelling of JSON, and was undone (`upgrade-renames-postgres-keys.md`).
- **Test:** `TestJoinsAlongForeignKeysFindTheirRow`, `TestJoinFollowsNumberThroughChangesOfItsScale`, `TestKeyPartOfUnknownTypeIsRefusedIfOnlyItsNumberMatches`.
- **Cost:** A builder stores an alias for each joined key whose number has a scale, and indexes a join to a view that is keyed by a field.
- **Refused by name:** `citext`, nondeterministic collations, and key parts of different types or scales still compare as text. A cache can compute such a join, and has neither aliases nor the columns' types. `postgres check` and `config apply` refuse the view, and the connector reports it as blocked (`TestJoinThatCanMissRowsIsRefusedByName`).
- **Remainder:** `postgres-join-remainder.md`.
