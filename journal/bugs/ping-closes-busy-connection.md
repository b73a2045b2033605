# A Go client with a long `ReadTimeout` closed a connection whose replies kept arriving

- **Found by:** an independent test (model-labelled), with a `ReadTimeout` of 1 min behind a proxy that buffers, on a link of 1 MB/s. 37 of 48 reads were refused.
- **Cause:** a ping waits behind the other replies, and its timeout of 3 s closed the connection. The description that confirms a late reply's budget timed out in the same way.
- **Fix:** both are repeated within `ReadTimeout`, the ping only while input arrives. The default of 2.5 s repeats neither, so a client still drops a backlog that no read waits for.
- **Failed attempt:** with only the ping repeated, reads were still refused as "the reply is late".
- **Test:** `TestPingBehindRepliesClosesNoConnectionWithinReadTimeout`.
- **Cost:** such a client keeps a slow connection for up to its `ReadTimeout`.
