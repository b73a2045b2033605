# Failed view rows, and exact numbers

**Problem.** A row that could not be evaluated was left out. With `{"aisle":1,"quantity":"two"}` and `{"aisle":1,"quantity":3}` in stock,
54cf656 and 0b00a3f both answered `aisle_stock` fresh, with 3 units.

**Choice.** A failure is a contribution like any other. Its group keeps it in a sorted list, and goes on maintaining its sums, so a
repair needs no scan and every copy reports the same cause. Stored state lacks the failed rows, so it cannot be migrated: the
semantics version rose, and builders backfill once.

**A row without an output key.**

| option | verdict |
| --- | --- |
| Always leave it out | Wrong for an unreadable PostgreSQL row, which does belong to a group. |
| Fail the group that it was last in | Depends on history, so a backfilled copy disagrees. Misses a row that moves. |
| Always fail the whole view | One bad row refuses every store. |
| Distinguish by whether a key exists | Chosen. |

If the values are known and form no key (null, an object, a failing expression), no row can contain the input, as with SQL's null
group. If they are not known, every key with the known prefix fails; above another view, every key with that hash tag, or the whole
view where no tag is kept. That includes absent keys, which no change can name, so subscribers are reset when such a scope begins or
ends. Caches then refill that view. To keep this rare, a failed projection passes the fields that it could compute to the view above.

`TestAnswersDoNotDependOnFailedBaseRows` hides random rows behind failures, and compares each answer that is not refused with an
evaluation of the true rows.

**Numbers.** Expressions use `int`, and `big.Rat` for everything else. A decimal library would round each quotient, so `1 / 3 * 3`
would not be 1.

**Cost.** With the failures, the exact operators and [the memory accounting](view-isolation.md) together, `aisle_stock` applied 255, 240
and 266 k changes per CPU second, against 292, 298 and 287 k for 0b00a3f, side by side on a machine at a load of about 70. A profile shows
no single cause: the whole expression machine is 6% of the time. The parts were not measured separately.

**Cards.** Two input keys and the row take 140 ns without allocation. Validating the JSON was expected to dominate, but skipping it
gave 133 ns, on 88 bytes of input (one run each).

## The outcome of each failure

| reason | cause | outcome |
| --- | --- | --- |
| `expression` | An operator or a function failed, a result has the wrong type, or a member contradicts its declaration. | The output row is refused. |
| `row_size` | The output row is too large. | It is refused until it shrinks. |
| `input` | An input has failed: a row of another view, or a PostgreSQL row that cannot be converted or lacks a column that the view reads. | The output row is refused. If its key needs a value that is not available, every key that it could be is refused: for an unreadable order, all of `sku_sales` and `best_sellers` in that store. |
| `key` | A placeholder fails or is an object or an array, or the output key is too long. Also, for a view above that needs the parts, a key in which their end is not certain, as `a:b` with the text `c`. | For a joined key, the output row is refused. For the output key, every key that starts with the text before that placeholder is refused, and the views above as for `input`. |
| `duplicate_key` | Two rows of a projection give different values for one output key, or two groups have one key, as `a:b` with `c` and `a` with `b:c` do. | The output row is refused. |

`freshpath_view_failed_rows` counts the present failures. A null placeholder is no failure, though it counts as a `key` error. A cause can quote the
view's inputs, so it appears only in the refusal and in the builder's log.

| subject | rule |
| --- | --- |
| Names | `row`, the key parts and the joins. `row_version` and `NAME_version` are the versions of base rows, 0 if absent. |
| Rows | A value that is not JSON is a string. An index out of range is `null` (or `nil`). Of two members with one name, the last counts. |
| Null | It equals only null. A member or a slice of it is null, and `in`, `contains`, `startsWith`, `endsWith` and `matches` are false for it. It is an error in arithmetic, in `<`, `<=`, `>` and `>=`, and as a condition, so write `(row.quantity ?? 0) > 0`. |
| Strings | `len`, indexes, slices, `first`, `last`, `indexOf` and `lastIndexOf` count code points. `lower` and `upper` follow Unicode, whatever the collation. Bytes that are not UTF-8 are kept, also in the output. An escape of half a surrogate pair can only be copied. |
| Numbers | Exact: `0.30 / 0.100` is 3, and integers do not overflow. A result without a finite expansion, such as `2 / 3`, is rounded to 18 fraction digits when it is output. `round(x, digits)` rounds halves away from zero. Only a power with a fractional exponent has the precision of a double. |
| Functions | `abs all any ceil count filter find findIndex first float floor hasPrefix hasSuffix indexOf int keyText last lastIndexOf len lower map max min none one round split string sum trim trimPrefix trimSuffix type upper` |
| Limits | 4 KiB and 500 nodes of source. No nested predicates, `let` or method calls. A field that an operator reads has at most 64 KiB and 1,000 elements, a range or a `split` 10,000 elements, and a numerator or a denominator 8,192 bits (`0.99 ** 1200`). A row gets 64 million steps for its joins and `where`, and as many for its key and value. Reading an element or 16 bytes of a string is 1 step, and creating one is 8. |
