# A cache that reconnected during an outage kept its old age

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** after a partition of over 60 s it reported 79 s beside a sibling with 14 s, and refused 50 of 50 reads. The fix of frozen-upstream-understates-age caused it.
- **Cause:** the reading of an upstream's clock was discarded after a minute.
- **Fix:** it is kept, and a hundredth of a longer gap is added to the age. The watermark of an upstream whose clock was never read counts as far as the status of a second candidate agrees. With only that one upstream, a cache keeps its own age.
- **Test:** `TestKnownUpstreamLowersAgeAfterLongSilence` and `TestUnknownUpstreamLowersOnlyTheUnverifiedAge`. [Unverified ages](../unverified-ages.md) have replaced the second candidate.
- **Cost:** ages from before such a gap are overstated by a hundredth of it. Two candidates that were both frozen and cut off confirm each other.
