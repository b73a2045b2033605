# A late reply to the Go or Python client keeps the old budget after `config apply` (open)

- **Found by:** an independent test (model-labelled), which looked for [this mistake](queued-reply-keeps-old-budget.md) elsewhere.
- **Promise:** P2 for a read that *returns* at time t, "during any failure", with "a tightened budget holds once `config apply` has succeeded".
- **Trigger:** a read is open while a budget goes from 10 min to 1 s. The client's process is paused, or its link delays the reply.
- **How it showed:** 5.4 s after the command had exited with 0, both clients returned an overwritten value without a label, with an age of 12 s and a TTL of 9 min 47 s. Go's `ReadTimeout` of 2.5 s did not end the paused read.
  It showed in 3 of 3 runs, and also against nodes of 681ca51c. With the tight budget from the start, both refuse. TypeScript, which waits 30 s for a reply, was not run.
- **Cause:** the [lease of the limits](../limits-lease.md) covers watches, HTTP caches and the local cache, but no reply to a read. `decodeFreshReply` and `finishRead` in Go, and `check_ages` in Python, judge a reply by its own limits, however long ago it was made.
- **Suggested fix:** read again, or refuse, if a reply's round trip exceeds `freshness.LimitsLease`. That also keeps out rows of a view's old definition.
- **Test:** `test/knownbugs/testdata/history/late-reply-keeps-old-budget`.
