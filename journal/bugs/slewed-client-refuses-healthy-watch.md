# A Python or TypeScript watch with a slewed clock was refused on a healthy cluster

- **Found by:** a model-labelled reading of the code, after [the same bug of reads](slewed-client-refuses-healthy-reads.md).
- **How it showed:** with clock functions that run 8.3% fast and a budget of 1 s, a Python watch had 29 refusals in 35 s, and ages of up to 942 ms. The control had none, and 192 ms.
- **Cause:** the slew since the last clock probe counts as age, and probes were ten budgets apart.
- **Wrong guess:** that the reads' allowance of 10% was missing from the detection of freezes. By reading, it would leave that age, and hide freezes of up to 1 s.
- **Fix:** after a probe at which the cache's clock has lost time, the next follows in a tenth of the interval. The same run had no refusal, and ages of up to 186 ms.
- **Test:** "a faster local clock shortens the probe interval" in both clients.
- **Cost:** ten times as many probes during a slew. One that begins between two probes still adds to the ages until the second.
