# Bugs of typed views

A model-labelled test found four bugs that came with types, and are fixed.

| script | cause, in `internal/viewlang` |
| --- | --- |
| `string-of-null-is-text` | `string()` formats null and JSON as Go values, and the migration adds that call to equalities. |
| `declared-map-compares-spellings` | `prepareMemberEquality` omits the type of the elements. |
| `unequal-json-text-refuses-row` | An equality fails if a member of type `any` does not parse as the other operand's type. |
| `view-key-splits-at-other-separator` | Patterns follow the typed parts of the key below, and `ListMigrations` omits views that it does not edit. |

## A separator within a value

`slot:<hour>:<rest>` over a key with `18:30` has two meanings, and only the release that it was written for tells them apart.

| option | result |
| --- | --- |
| A warning in the checks | The rows still change silently. |
| Refuse each migrated view whose part can contain its separator | That is any text, so `listing:{<store>}:<sku>` on the embedded source would stop. |
| Refuse only the rows whose two splits differ | A view that worked loses them. |
| **The migration adds `split: first`** | The rows of cd0fa5f, also after the printed definition is pasted. It costs one field. |

The random test then had 33 of 6,000 cases differ from SQL, all migrated and stacked: its SQL meant the whole value, which cd0fa5f never bound. It now gives those cases a
separator that no value contains. `TestMigratedViewSplitsKeyAtFirstSeparator` replaces the script, which started a new cluster and so never migrated.

## Fingerprints

A new `viewSemanticsVersion` would make old and new nodes disagree on every view during a rolling upgrade. Only the views that use a changed operation get another
fingerprint. They are rebuilt, and a cache refuses them while no builder has its binary.
