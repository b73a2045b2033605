# Types for views

## Problem
Builders and caches evaluated JSON and percent-encoded key text without column types. About 2,700 lines inferred, from
spellings and from the shape of an expression, where a key part had to be decoded or respelled. Each rule left another
case. Of 1,000 random conditions on cd0fa5f, 41 silently differed from PostgreSQL, such as `lower(code) != 'a:b'`.

## Options
The first four rows are from a model-labelled review before the rewrite.

| option | result |
| --- | --- |
| The inference of cd0fa5f | 497 conditions equal to SQL, 41 wrong, 181 rejected, 281 with a failed row. |
| A typed checker on Expr's syntax tree, **chosen** | A prototype of 230 lines: 677 equal, 0 wrong, 61 rejected, 262 with a failed row. |
| Expr's checker, or CEL | Expr's accepts `(integer ?? '0') == '1'`. CEL adds 14.4 MB, and has no decimals and no `??`. |
| SQL as the language | No parser that builds without cgo checks types, so it needs the same core. A literal translation of `==` changed 66 results. |

### Where a value is decoded
The prototype decoded every value when it read it. That changes right rows: `select: {sku: sku}` has always given `"7"`,
and `<code>` in an output key `a%3Ab`. So a type also has an *encoding*. A copy keeps it, through arrays, objects and
stacked views, and the compiler inserts a decoder before each operator. A constant is converted once.

The first rule for `code ?? 'x:y'` decoded the key part if the literal needed an escape. The output then depended on the
literal's text. Now the literal is encoded.

### What needs `string()`
The plan was to require it wherever a value that is not text meets a text operator. But `row.placed_at[:10]` is the usual
way to group by day, it has one meaning, and `string(null)` is not null. Text operators therefore take any value that is
stored as a string. Only what has two meanings is a mistake: `store + id`, or a key part that is a number beside untyped JSON.

### Where members are declared
For each view, not for each table. A table's declaration would be shorter where views share members, but an edit would
change and rebuild all of them, the default views too. A migration would also have to trace a member through stacked views
to its table. YAML anchors remove the repetition.

### Keys that split in two ways
A view's key adds no escapes, so `<row.name>:<id>` is ambiguous if a name has a colon.

| option | result |
| --- | --- |
| Escape the separators | Changes the keys that applications read. |
| Escape them only between the stages of a builder | Not built. It changes hash tags and the order of ties, and prevents the prefix mapping by which a projection stores no groups. |
| Reject such a layout below another view | Rejects nearly every stacked view with two text parts. |
| Split by the types of the parts, and let the view below check that this returns its values, **chosen** | `<day>-<id>` and `a:b:7` work. A join compares the boundaries, which travel with the row. Only a pattern that needs a boundary between two ambiguous texts is refused. |

The first search for the alignment of a pattern accepted `price:<id>` as `{store}:` followed by an empty constant, and then
matched no row. A constant now needs the table's literals on both sides.

## Cost
- A join to a key of floating-point numbers or of `numeric` without a scale is now a mistake. Builders kept alias rows for it.
  A view with `<float(rate)>` in its key replaces those.
- A view that reads JSON members needs `members`.
- The estimate was 1,200 to 1,500 new lines. The new files have about 3,400, of which some moved from older ones. Much of the rest keeps
  the bytes and the patterns of existing views.

Speed is that of cd0fa5f. The table has this version's rate over that of cd0fa5f, in `BenchmarkApply` at 1 M rows and
500,000 changes. The two ran at once on two cores each of a busy machine, and swapped cores in each of five rounds.

| view | changes for each CPU second | backfill |
| --- | --- | --- |
| `card` | 0.96, 1.02, 0.94, 0.89, 0.84 | 1.19, 1.05, 1.19, 1.11, 1.12 |
| `aisle_stock` | 1.04, 1.00, 1.07, 1.03, 1.05 | 1.03, 1.04, 1.03, 1.06, 1.09 |
| `open_orders` | 1.19, 1.09, 0.88, 1.04, 1.04 | 1.07, 1.12, 1.19, 1.06, 1.15 |
| `best_sellers` | 1.03, 1.03, 0.99, 1.06, 0.98 | 1.06, 1.05, 1.03, 1.05, 1.08 |

With 2.5 M changes `card` had 0.98 and 1.03. Its benchmark has an optional member that no row has, so every row is searched
for it. Three earlier rounds, one binary after the other, had medians of 0.61 to 0.88, but cd0fa5f alone varied by a factor
of 1.6 in them. They preceded `classifyValue`, which removed a second parse of each member (`gjson.Parse` had 9% of an
evaluation). Even then one evaluation, as the median of 25 alternate runs, took 0.86 to 1.02 of the old time in seven views,
two of them on PostgreSQL.

## Declarations in the reproductions of earlier bugs
These scripts needed `members`, and no other change.

```diff
--- history/known-13-unkeyed-view-input/run
+    members: {row: {optional aisle: any, optional quantity: any}}
--- libraries/yaml-drops-negation/run
+    members: {row: {optional is_recalled: any}}
--- views/backfill-of-join-on-aggregate-is-quadratic/run
+    members: {row: {optional cents: any}}
+    members: {row: {optional cents: any}}
--- views/burst-of-fan-outs-blocks-view-reads/run
+    members: {row: {optional cents: any, optional zone: any}, zone: {optional markup: any}}
--- views/chained-comparison-is-rejected/run
-        view = {"from": "price:<id>", "key": "band:<id>", "where": expression}
+        view = {"from": "price:<id>", "key": "band:<id>", "where": expression, "members": {"row": {"optional cents": "any", "optional is_sale": "any"}}}
--- views/computed-view-inputs-count-as-values/run
+    members: {store: {optional rate: any}}
--- views/computed-view-read-blocks-other-tables/run
+    members: {row: {items: [{optional p: any, optional q: any}]}}
--- views/dropped-view-ignores-config-apply/run
+    members: {row: {optional barcode: any}}
--- views/equality-fails-on-inferred-type/run
+    members: {row: {optional is_member: any, optional is_guest: any, optional items: any}}
+    members: {row: {optional is_member: any, optional is_guest: any, optional items: any}}
--- views/exact-result-refused-by-aggregate/run
+    members: {row: {optional stars: any, optional age_days: any}}
+    members: {row: {optional stars: any, optional age_days: any}}
+    members: {row: {optional stars: any, optional age_days: any}}
--- views/failed-row-omitted-from-view-above/run
+    members: {row: {optional sku: any, optional quantity: any, optional unit_cents: any}}
--- views/fan-out-ignores-builder-memory-limit/run
+    members: {row: {optional brand: any, optional barcode: any}}
--- views/full-disk-prevents-backfill/run
+    members: {row: {optional quantity: any}}
--- views/large-view-change-stalls-base-tables/run
-    "views": {name: {"from": "p:<sku>", "join": {"r": "rate:<row>"}, "key": f"{name}:<sku>", "select": "r.v"} for name in VIEW_NAMES},
+    "views": {name: {"from": "p:<sku>", "join": {"r": "rate:<row>"}, "key": f"{name}:<sku>", "select": "r.v", "members": {"r": {"optional v": "any"}}} for name in VIEW_NAMES},
--- views/missing-nested-field-is-error/run
+    members: {row: {optional items: [{optional discount: {optional cents: any}}], optional events: [{optional delivery: {optional status: any}}]}}
+    members: {row: {optional items: [{optional discount: {optional cents: any}}], optional events: [{optional delivery: {optional status: any}}]}}
--- views/rank-truncated-at-18-digits/run
+    members: {row: {optional p: any}}
+    members: {row: {optional p: any}}
--- views/string-slice-splits-characters/run
+    members: {row: {optional name: any}}
+    members: {row: {optional name: any}}
```

## The rules in full

| type | SQL types | rules |
| --- | --- | --- |
| `number` | integers, `numeric`, `real`, `double precision` | Compared by every digit that PostgreSQL prints. `NaN` and the infinities are ordered as in SQL, and fail arithmetic. |
| `text` | `text`, `varchar`, `char(n)` | Trailing spaces are ignored in `char(n)`, and in a `varchar` or a literal beside it. A `char(n)` cannot join a `varchar` key: give both one type, or apply `string()` to find only the key without them. |
| `boolean`, `uuid`, `time`, `timetz` | the same | As in SQL. |
| `date`, `timestamp`, `timestamptz` | the same | As in SQL with the time zone UTC. Ordering one beside a JSON value that does not parse fails the row. |
| `any` | `json`, `jsonb`, `hstore` | Any JSON value, whose type is checked for each row. In `min`, `max` and `by`, numbers are below strings. As a part of a view's key it becomes text. |
| arrays | arrays | Elements have their type. `in` searches every dimension; an index or a predicate takes the first. |
| | enums | Text without an order. A literal beside it must be a label, and the view is refused while it is none. `string(x)` compares with any text. |
| | `citext`, nondeterministic collations | Cannot be compared or grouped, though `citext` can be searched for a date or a numeric key part. Apply `lower()` to `citext`, or `string()` to either. |
| | `bytea`, `inet`, `cidr`, `macaddr`, `money`, bit strings, ranges other than `numrange` | Equality and joins within the type, and groups. |
| | any other, such as `interval` | Copies and tests for null. |

Both sides of a comparison need one type. A string literal takes the type of the column beside it, as in
`row.placed_at >= '2027-01-09 18:00+01'`. Branches of `??` or `?:` with different types can be output, but not compared.

An operation on text takes any value that is stored as a string, so `row.placed_at[:10]` is the day. `string(x)` gives that
text for a comparison, and `float(x)` parses a number. `string()` keeps null, and gives compact JSON for an array or an object.

A join renders each value as the joined table does, so `tax:<row.rate>` finds `tax:19.00` for 19. The value needs the type of
that part, unless one of the two is text or `any`. A part with several spellings cannot be joined or grouped: a floating-point
number, or a `numeric` without a scale. A view with `<float(rate)>` in its key gives it one.

A key part that reaches the output unchanged keeps its text: `select: store` gives the string `"7"`, and `float(store)` the number.
In `key`, any other string is as it is, a boolean is `true` or `false`, and a number has its shortest form without an exponent.
A `char(n)` keeps its padding, unless it equals a literal of the placeholder: the group of `<row.country ?? 'XX'>` is `XX`.

`keyText(x)` is the text of a key part with its escapes, as in `'price:{' + keyText(store) + '}'`. A join copies
`<keyText(x)>` into its key as it is.
