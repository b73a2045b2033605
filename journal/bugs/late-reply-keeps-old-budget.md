# A late reply to a client kept the old budget after `config apply`

- **Found by:** an independent test (model-labelled), which looked for [this mistake](queued-reply-keeps-old-budget.md) elsewhere.
- **How it showed:** a read was open, in a paused process or on a slow link, while a budget went from 10 min to 1 s. Go and Python returned an overwritten value as fresh, 5.4 s after the command had succeeded.
- **Cause:** the [lease of the limits](../limits-lease.md) covered no reply to a read.
- **Fix:** after a round trip of over 5 s, each client fetches the description and applies its limits. It refuses if that fails, and Go also if `ReadTimeout` has passed. Refusing every such reply would have refused slow links.
- **Test:** "late reply gets the current budget" in each client.
- **Cost:** one more call for such a read, and `budget_ms` in `FDESCRIBE`.
- **What remains:** 681ca51c sends neither `budget_ms` nor [`definition`](late-reply-keeps-old-definition.md), so Python and TypeScript keep its old budget and rows.
