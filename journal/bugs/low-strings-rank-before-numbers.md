# Strings such as `#1 Apples` ranked before numbers

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** an ascending top 2 by `row.position ?? row.name` was `[3, 1]` instead of `[1, 2]`.
- **Cause:** the unreleased 6419239 moved every string up to `-Infinity` before the numbers, whatever the column's type.
- **Fix:** that change is undone. It broke the documented order, which the bug that it fixed keeps.
- **Test:** `TestNumbersRankBeforeStrings`, which replaces `TestNegativeInfinityRanksFirst`.
- **Cost:** [the rank of `-Infinity`](negative-infinity-ranks-after-numbers.md) needed another fix.
