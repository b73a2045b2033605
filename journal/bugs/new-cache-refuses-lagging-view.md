# A new cache refused a lagging view, although the source was healthy

- **Found by:** an independent test of [the refusal of unverified ages](unverified-age-labels-answer.md) (model-labelled).
- **Promise:** a degrade path is refused only beyond `max_stale`.
- **Trigger:** a builder lags, and a cache starts without saved watermarks, as after a reboot.
- **Got:** 40 of 40 reads of an aggregate with a budget of 10 min were refused with `age=unverified`. 681ca51c labels them as degraded. With lagging replicas and no bypass, the cache escalates each read of a degrade path.
- **Cause:** every watermark that a lagging upstream sends is from before the cache's first reading of its clock, until the lag has passed. `tableState.load` drops those.
- **Rejected on paper:** a label whenever the base stream is verified. A builder that was [frozen while cut off](restarted-cache-trusts-frozen-builder.md) sends the same watermarks beside a verified base stream, so its label would omit the freeze.
- **Fix:** a frame with an old watermark also has the age of the youngest verified one that its publisher has received, applied or not. If that follows the first reading of the publisher's clock,
  the publisher has compared its clock with another since any earlier freeze. The watermark then has `HasSourceContact`, and labels answers as in 681ca51c. It still makes none fresh.
- **Result:** none of the 40 reads was refused.
- **Test:** `TestNewCacheLabelsAnswersOfALaggingUpstream` and `TestLaggingUpstreamReportsItsSourceContact`.
- **Cost:** an optional field in the frames of a lagging stream, which 681ca51c ignores and does not send.
- **What remains:** the publisher misses a freeze that its own upstream shared, or after which it follows a node whose clock it has never read. Only the wall times then correct the label,
  so it is too low if a wall clock is off too. This is inferred from the code.
