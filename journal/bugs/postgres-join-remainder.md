# A stored view whose join can miss rows was still served

- **Found by:** an independent test (model-labelled), area views.
- **How it showed:** After `ALTER TABLE parents ALTER code TYPE numeric(4,2)`, a join on key parts gave a fresh null. So did `19` against `19.0` in two `numeric` columns without a scale, which `postgres check` accepted.
- **Cause:** Only a base table had a status row, so the connector could report a view but not refuse it. The check compared the two columns' types, and equal types passed.
- **Fix:** The connectors' records list the fingerprints of blocked views, and every status row carries that list, from the first commit that can follow the DDL. A cache that starts later has seen no status row, and its upstream cannot know that a fill is the input of a computed row. Each response therefore carries the list too. A fingerprint stays listed after its definition has left the configuration, for caches that still have it. The check also refuses textual joins of numbers without a fixed scale, `jsonb`, and containers of inexact types, and follows `??` through a view below. `cluster up` does not wait for a view that needs a repair.
- **Test:** `TestViewIsRefusedWhileItsJoinCanMissRows`, `TestBlockedViewIsRefusedWithoutItsTables`, `TestJoinThatCanMissRowsIsRefusedByName`.
- **Cost:** Such a view is refused even if the data spells equal values alike. A response has one more byte, and 25 for each blocked view. The record has an optional field.
