# A pipelined FGET of an absent key sees the DEL that follows it

- **Found by:** an independent test (model-labelled), which checks random pipelines over private keys against their exact history.
- **Promise:** "no read sees a write that follows it" (docs/build/protocols.md). Without that `DEL` the answer would break P2.
- **Trigger:** `FGET` or `FMGET` finds a key absent, within the budget, while a `SET` is on its way to the cache. The answer ages behind a slow commit of its connection, and a `DEL` of the key follows in the pipeline.
- **How it showed:** the reply was a fresh absence whose `as_of` is the index of the `DEL`, 1.2 s after the `SET` was acknowledged, under a budget of 1 s. That happened in 2 of 2 runs, and also on 681ca51c.
  Without the `DEL` the reply has the value. Random pipelines under pauses and delays had 42 such answers among 51,177.
- **Cause:** `RefuseChangedAnswers` (internal/frontend/service/repeat.go) takes equal `Found`, `Version` and `Value` for an unchanged row. Every absence has version 0, so a `SET` and a `DEL` between the two lookups look like no change.
  It is a remainder of [this fix](pipelined-read-sees-later-delete.md).
- **Fix:** a repeated absence renews the earlier one only if their intervals meet.
- **Cost:** such a read is also refused if its repeat needs a fill, which knows no earlier interval.
- **Test:** `TestRepeatOfAgedAbsenceDoesNotSeeLaterDelete`.
