# A new cache refuses a lagging view, although the source is healthy (open)

- **Found by:** an independent test of [the refusal of unverified ages](unverified-age-labels-answer.md) (model-labelled).
- **Promise:** a degrade path is refused only beyond `max_stale`.
- **Trigger:** a builder lags, and a cache starts without saved watermarks, as after a reboot.
- **Got:** 40 of 40 reads of an aggregate with a budget of 10 min were refused with `age=unverified`. 681ca51c labels them as degraded. With lagging replicas and no bypass, the cache escalates each read of a degrade path.
- **Cause:** every watermark that a lagging upstream sends is from before the cache's first reading of its clock, until the lag has passed. `tableState.load` drops those.
- **Suggested fix:** label such an answer while the base stream is verified, as for a fill. Or let an upstream that has kept contact with the source confirm its earlier ages.
- **Rejected on paper:** the first of those. A builder that was [frozen while cut off](restarted-cache-trusts-frozen-builder.md) sends the same watermarks beside a verified base stream, so its label would omit the freeze.
- **Test:** `test/knownbugs/testdata/guards/new-cache-refuses-lagging-view/run`.
