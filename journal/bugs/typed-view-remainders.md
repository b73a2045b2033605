# Open bugs of typed views

A model-labelled test found the four bugs of views that the README lists. [This patch](typed-view-remainders.patch) has candidate fixes, which have not passed `.ci/run`.

| script | cause, in `internal/viewlang` |
| --- | --- |
| `string-of-null-is-text` | `string()` formats null and JSON as Go values, and the migration adds that call to equalities. |
| `declared-map-compares-spellings` | `prepareMemberEquality` omits the type of the elements. |
| `unequal-json-text-refuses-row` | An equality fails if a member of type `any` does not parse as the other operand's type. |
| `view-key-splits-at-other-separator` | Patterns follow the typed parts of the key below, and `ListMigrations` omits views that it does not edit. |
