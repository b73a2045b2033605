# A new cache refuses a lagging view, although the source is healthy (open)

- **Found by:** an independent test of [the refusal of unverified ages](unverified-age-labels-answer.md) (model-labelled).
- **Promise:** a degrade path is refused only beyond `max_stale`.
- **Trigger:** a builder lags, and a cache starts without saved watermarks, as after a reboot.
- **Got:** 40 of 40 reads of an aggregate with a budget of 10 min were refused with `age=unverified`. 681ca51c labels them as degraded. With lagging replicas and no bypass, the cache escalates each read of a degrade path.
- **Cause:** every watermark that a lagging upstream sends is from before the cache's first reading of its clock, until the lag has passed. `tableState.load` drops those.
- **Suggested fix:** label such an answer while the base stream is verified, as for a fill. Or let an upstream that has kept contact with the source confirm its earlier ages.
- **Rejected on paper:** the first of those. A builder that was [frozen while cut off](restarted-cache-trusts-frozen-builder.md) sends the same watermarks beside a verified base stream, so its label would omit the freeze.
- **Tried and reverted:** in 693f73c5 a frame also said when its publisher had last heard from the source, and such watermarks gave labels. None of the 40 reads was refused.
  An independent test (model-labelled) then got a label of 9.4 s at a true age of 12.7 s below a frozen builder. The builder misses a freeze that its replica or the source shares, or during which its replica restarts.
  A second frame field, with each node's latest unchecked period, ended those three runs. By the code, the label stayed too low if the source shared the freeze and two wall clocks stayed behind.
  A wrong label is worse than this refusal.
- **Test:** `test/knownbugs/testdata/guards/new-cache-refuses-lagging-view/run`.
