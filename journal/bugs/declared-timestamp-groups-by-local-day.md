# A member that is declared as `timestamptz` was grouped by its writer's local day

- **Found by:** a model tester.
- **How it showed:** `2027-01-09T22:30:00Z` and `2027-01-10T00:30:00+02:00` were equal, but `row.placed_at[:10]` put them in two groups.
- **Cause:** only comparisons, ranks and whole key parts parsed a declared scalar. Text operations took the writer's spelling.
- **Fix:** `canonicalizeText` gives the value the text of a SQL column wherever it loses its type: in a text operation, and in a branch beside another type.
- **Upgrade:** all nodes must agree on a fingerprint, so `Typing.HasCanonicalText` in the settings turns the change on. A new cluster and each `config apply` at cluster version 5 set it.
  Only a view that converts such a value gets another fingerprint. If there is one, `cluster finalize` applies the stored configuration again, which builds it beside the served one.
- **Rejected:** raising `viewSemanticsVersion`, which rebuilds every view and refuses them between old and new nodes. Converting at each read, which would change every copy of such a member, and miss text keys that have the writer's spelling.
- **A regression of the first fix,** found by a model tester: it also converted UUIDs, and whole values in joins, so `courier:<row.courier ?? 'none'>` missed a key in upper case.
  A UUID now keeps its text, and so does a whole date or time in a join, unless the joined key is built from converted text (`TestJoinSpellsAWholeValueAsTheJoinedKeyDoes`).
  Exempting only base tables was not enough, because a view can copy their keys.
- **Not changed:** a projection whose two rows copy one instant in two spellings fails as `duplicate_key`, because their outputs differ. Select `string(x)`.
- **Tests:** `TestDeclaredScalarHasOneText`, `TestCanonicalTextReplacesOnlyAffectedViewsOfAFinalizedCluster`.
- **Cost:** one more parse for each text operation on such a member, and one rebuild of the views that have one.
