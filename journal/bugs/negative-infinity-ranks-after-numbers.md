# `-Infinity` ranked above all numbers

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** `max` of a `float8` was `-Infinity` beside 3.
- **Cause:** the field is a JSON string, and strings rank after numbers. An evaluator does not know the types of columns.
- **Failed attempt:** 6419239 moved the strings up to `-Infinity` before the numbers, which [misordered other strings](low-strings-rank-before-numbers.md). No order of single values works:
  numbers precede the empty string, which precedes the text `-Infinity`.
- **Fix:** the group decides. A text column has no numbers, so on PostgreSQL `-Infinity` is the lowest value of a term that has a number. Without one, the order of strings is right for both types.
- **Test:** `TestNegativeInfinityRanksAsInSQL` compares both orders of `top`, `min` and `max` with SQL after each change of a `float8` and of a `text` column.
- **Cost:** a JSON column or an expression that mixes numbers and text also ranks the exact text `-Infinity` lowest. A full descending list of a group with `-Infinity` is rebuilt at each change while it ends with that or a lower string.
