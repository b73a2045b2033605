# Leads on views and on the Python session

An independent test (model-labelled) of views saw each once, or in the code. Each test below fails without its fix.

| how it showed | cause | fix and cost | test |
| --- | --- | --- | --- |
| `max` of a `float8` was `-Infinity` beside 3. | The field is a string, and strings rank after numbers. | In a rank that returns a SQL column and no string constant, the strings up to `-Infinity` precede the numbers. Text keeps its order. A JSON column that mixes numbers with such strings does not. | `TestNegativeInfinityRanksFirst` |
| `endsWith` on `citext`, and `char(n) in {...}`, passed `postgres check`. | Neither was recorded as a comparison. | Both are checked, as are `contains` and `startsWith`, so such views are refused. Functions and `matches` have [their own entry](view-comparison-passes-check-remainder.md). | `TestComparisonOfDifferentSpellingsIsRefused` |
| A Python read could send the floor 0 while another thread followed a moved table. | `get_floor` took no lock. | It takes the session's lock. | `test_get_floor_waits_while_another_thread_replaces_the_floors` |
