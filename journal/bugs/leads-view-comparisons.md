# Leads on views and on the Python session

An independent test (model-labelled) of views saw each once, or in the code. Each test below fails without its fix.

| how it showed | cause | fix and cost | test |
| --- | --- | --- | --- |
| `endsWith` on `citext`, and `char(n) in {...}`, passed `postgres check`. | Neither was recorded as a comparison. | Both are checked, as are `contains` and `startsWith`, so such views are refused. Functions and `matches` have [their own entry](view-comparison-passes-check-remainder.md). | `TestComparisonOfDifferentSpellingsIsRefused` |
| A Python read could send the floor 0 while another thread followed a moved table. | `get_floor` took no lock. | It takes the session's lock. | `test_get_floor_waits_while_another_thread_replaces_the_floors` |

The fix for [the rank of `-Infinity`](negative-infinity-ranks-after-numbers.md) was undone.
