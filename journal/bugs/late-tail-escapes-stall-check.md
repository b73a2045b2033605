# A write that a closed pipeline sent in the last 250 ms of a long stall overwrote a newer write

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a cache was partitioned for 850 ms. Its client sent one `SET` at the start and another, with 1 MB behind it, after 700 ms. It then timed out and rewrote the key elsewhere. The old value won in 5 of 5 rounds.
- **Cause:** each write had to wait through 250 ms of the stall itself, but a client's timeout runs from its oldest unanswered command.
- **Fix:** the wait counts from the connection's oldest write that was unanswered at the submission. The script now loses 0 of 5.
- **Test:** `TestLateWriteOfStalledPipelineIsWithdrawn` in `internal/write`.
- **Cost:** after a stall, the overtaken late writes of an open connection with a backlog are refused too, until it acknowledges a reply.
- **Since replaced:** the probe of long-tail-hides-closed-connection-remainder.md has replaced the stall detector, with its costs. The script still passes.
