# An HTTP cache kept an answer under the old budget

- **Found by:** a model tester.
- **How it showed:** after a budget had gone from 10 min to 2 s, nginx served a value as `fresh` 6 s after its overwrite.
- **Cause:** `s-maxage` covered the rest of the budget, and `config apply` waited only for nodes.
- **Fix:** the lifetime is within [a lease of 5 s](../limits-lease.md), for which `config apply` waits.
- **Test:** the check of `Cache-Control` in `internal/frontend/httpapi/api_test.go`.
- **Cost:** `s-maxage` is at most 3 with the default reserve, so an HTTP cache revalidates more often.
