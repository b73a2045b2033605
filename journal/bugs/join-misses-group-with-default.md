# A join missed a group whose key mixes a field and a selected key part

- **Found by:** an independent test (model-labelled), area views. The fixes of `postgres-join-misses-existing-row.md` and `join-decodes-key-of-regrouped-view.md` had caused it; no release has it.
- **How it showed:** On PostgreSQL, a view grouped by `<row.promotion ?? row.category>`, where `category` was the selected key part `food%3Adairy`. A join on the category gave a fresh null.
- **Cause:** The group's key part counted as text without escapes, so the join looked up only `food:dairy`.
- **Fix:** A layout marks a part that is computed from both plain and encoded values. A join to it tries its placeholder unchanged, and then decoded.
- **Test:** `TestJoinFindsGroupOfFieldOrSelectedKeyPart`.
- **Cost:** One more lookup if a placeholder with escapes finds no row. No key changes.
- **Remainder:** `mixed-expression-splits-group.md`, whose fix has replaced this one.
