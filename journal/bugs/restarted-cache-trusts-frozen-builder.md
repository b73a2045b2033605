# A restarted cache accepted the age of one frozen view builder

- **Found by:** an independent test (model-labelled), area history, as a remainder of `frozen-upstream-understates-age.md`.
- **How it showed:** the only builder was cut off, its clocks lost 2.5 s, and the cache restarted. It answered the old aggregate as fresh with an age of 4.7 s, 7.1 s after the write (budget 5 s).
- **Cause:** `admitWatermark` took the moment of the base stream as the second opinion for every stream without an age. While that stream is healthy, the moment is the present and bounds nothing.
- **Fix:** a watermark carries its issuer's wall time, and a node saves its newest watermark of each dataset. The two wall times say how much later the builder's watermark is, whatever the builder's clock reports.
  `frozen-upstream-understates-age.md` has the alternatives, the cost and what remains.
- **Later:** [unverified ages](../unverified-ages.md) leave only degraded labels to the wall times.
- **Test:** `TestFrozenUpstreamsGiveNoVerifiedAge`, case "view with a healthy base stream".
