# Recorded columns, and the migration of views

[Typed views](typed-views.md) need each table's columns on every builder and cache, and only connectors can read the
catalog. Clusters also have stored views in the language without types. The finds below are model-labelled.

## Where the columns are

They are in the settings (`config.Typing`, format 2), under the configuration's version. At each inspection a connector
compiles the stored text with the catalog's columns. It blocks a view whose fingerprint differs, from the DDL's commit
on, and then stores the new columns. The view is rebuilt, or refused with its mistake.

| option | result |
| --- | --- |
| Block a view until the next `config apply` | Not built. `ALTER COLUMN TYPE bigint` needed no operator in cd0fa5f, and would have. |
| Store the columns at every difference | Not built. Each `ADD COLUMN` would change the settings of the whole fleet. |
| Store them when a key or a view depends on a difference | Chosen. |

The first version gave a wrong answer. Settings travel apart from the stream, so a cache below a lagging replica
evaluated `row.size == '9'` for an integer on rows that still held text, and answered `false` as fresh. The settings now
hold an index after the DDL, below which the view is refused (`TestNewTypesAreNotAppliedToRowsFromBeforeTheirDDL`).

A view that does not compile was first built, with every row failing. Readers got "a failed input row" without the
cause, so the cache now refuses it by itself.

A key is compared with its table's layout only once its answer is *absent*. A present row needs no parsing, and outdated
columns cannot hide it. The cost is one fill for an impossible key, and a refusal instead of the error in an outage.
Enum labels in keys, and the text of types without a parser, are not checked.

A view's literals are checked against enum labels by the connector alone, which blocks the view while one is missing.
Storing the labels was not built: no evaluation needs them, and nodes of two releases would disagree on fingerprints.

## Migration

The stored text stays as it was written. Each node migrates the views in `UntypedViews` when it parses them, and a view
leaves that list when its definition is edited. One flag for the whole file would have made an operator edit every view
in order to change one budget.

The checker offers `string()` for most mistakes. The migration applies it only where the text gave SQL's result, so
`row.state < 'sent'` on an enum stays a mistake. A collation becomes its language. For a locale of the C library that
is an approximation, which was not compared with a server.

These worked in cd0fa5f and now need an edit, which `postgres check` reports:

- a join by a field to a key of a floating-point type, or of `numeric` without a scale;
- a group by `citext`, `interval`, or a key part of those number types;
- `inet`, `cidr` or `macaddr` compared with a literal, and `citext` with text;
- a default that is no value of its column, such as `row.finish ?? 'never'`;
- a `%` in the pattern of `matches` on a text key part, and two collations in the comparisons of one view.

A grocery database of 570,000 rows with 8 views was upgraded from cd0fa5f with its file unchanged. All 70,013 view rows
then equalled SQL, with ties in the order of the input keys. The 480 lists that are sorted by an ICU column had all
differed before. The other 69,533 rows kept their bytes.

Of 6,000 random untyped cases, 3,211 had SQL's values in their top view under both evaluators. In 242 of those, the
bytes of a key or of a lower view differ. The first 35 of these were read. They are rows that had been wrong, as with a
time that `<part>:<id>` had split, or results that had two types or spellings, as `id ?? 0` gave `"7"` or `0`.

## The differential test

`go test ./test/views -run Random -v -cases 25000 -seed N` for N from 1 to 4, on PostgreSQL 18.6, at 125 s each:

| cases | equal to SQL | do not compile | refuse a row | wrong |
| --- | --- | --- | --- | --- |
| **all 100,000** | 71,668 | 25,858 | 2,474 | **0** |
| condition | 22,833 | 9,572 | 881 | 0 |
| value | 10,381 | 493 | 345 | 0 |
| join | 15,912 | 5,908 | 383 | 0 |
| group | 8,519 | 2,323 | 240 | 0 |
| sort | 7,622 | 3,216 | 288 | 0 |
| join to a group | 6,401 | 4,346 | 337 | 0 |
| of these, stacked | 16,770 | 7,167 | 948 | 0 |
| of these, migrated | 18,250 | 6,147 | 602 | 0 |

The generator applies every operator to all 22 types, also where the language refuses it:

| cause of the refusal | cases |
| --- | --- |
| `money`, `interval`, `inet` or `bytea`, mostly ordered or beside a literal | 15,088 |
| `citext` compared, joined or grouped | 5,122 |
| a join or a group on a number with several spellings | 2,641 |
| an ordered enum | 2,565 |
| `+` on a numeric key part that could add or concatenate | 344 |
| a member of any type, mixed collations, and others | 98 |
| a row: arithmetic on an operand that is no finite number | 1,639 |
| a row: its key cannot be computed, or its input has failed | 525 |
| a row: a null operand | 310 |

It found four kinds of wrong rows, which are fixed: a literal beside an opaque type in a group's key; `-Infinity` beside
a member of any type in a sort; a floating-point key part beside such a member in a group's key; and the padding of a
literal beside two `char(n)` values, in 2 of 100,000 cases.

Three differences are rules of the language, and the generator avoids them:

- A view's `collate` orders all its text, also a column with another collation.
- A literal beside `char(n)` or an opaque type is output as it is written, and a key part as its text.
- A key part that a view renders from a member of any type is text, so a view above sorts `10` before `9`, as in cd0fa5f.
  That was 3 of 100,000 cases. Declaring the member as `number` gives SQL's order.
