# The TypeScript client refused the replies of a burst on a slow link

- **Found by:** an independent test of [the limits of late replies](late-reply-keeps-old-budget.md) (model-labelled).
- **Promise:** a read within its budget is answered.
- **Trigger:** 48 concurrent reads of 250 kB on a link of 1 MB/s, with a budget of 10 min and no change of the configuration.
- **Got:** 33 were refused as `deadline_exceeded`, which is every reply from 4 s on. Before that fix, none was.
- **Cause:** `FDESCRIBE` waits behind the other replies of the connection. All reads share that one call, which is over 5 s old when it returns, and none repeats it.
- **Fix:** the client repeats it until the timeout of the read.
- **Cost:** such a read waits up to 30 s for a silent cache. While the queue stays above 5 s, it is still refused.
- **Test:** `test/knownbugs/testdata/clients/queued-describe-refuses-late-replies/regression`, and "a late reply repeats an FDESCRIBE that is late too".
