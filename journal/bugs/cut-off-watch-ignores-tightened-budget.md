# A watch that was cut off kept its old budget

- **Found by:** a model tester.
- **How it showed:** after a budget had gone from 10 min to 1 s, a Python watch with a stalled link yielded a state of 8 s without a label.
- **Cause:** all three clients label the last watermark by its own limits, however long ago it was sent.
- **Fix:** the cache gives each watermark [a lease of 5 s](../limits-lease.md), for which `config apply` waits.
- **Test:** `TestWatermarkIsFreshOnlyDuringTheLeaseOfItsLimits` in `internal/frontend/service`.
- **Cost:** a watcher that reaches no cache for 5 s is degraded or refused, even within its budget.
