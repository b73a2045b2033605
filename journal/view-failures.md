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
