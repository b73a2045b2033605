# After a spike of commits, resent batches kept the link to the leader saturated

- **Found by:** an independent test (model-labelled).
- **How it showed:** 3,000 commits a second used 45% of a link, and were four times as many for 5 s. 35 to 45 s later, 4 to 40% were saved.
- **Cause:** the route with the backlog seemed slower than an idle one over the same link. Each change sent every unanswered batch again, in one frame that delayed all answers and so caused the next change. Nothing bounded the backlog below the deadline.
- **Fix:** a route that answers is kept while its backlog is large, and answers pay for each change. Resent batches go in frames of 128 KiB. A link whose round trip keeps growing refuses what exceeds its queue of 0.5 s ([the design](../recovery-load.md)).
- **Test:** `TestSaturatedLinkKeepsGoodputAndRecovers`.
- **Cost:** a busy cache stays on a gateway that answers slowly. After one change, it can take 2 s to leave a second gateway that stalls.
