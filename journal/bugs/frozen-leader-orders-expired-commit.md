# After a freeze of the leader, an expired commit overwrote a later one (narrowed)

- **Found by:** a model tester, from a remainder in [the journal](frozen-cache-extends-expiries.md).
- **How it showed:** a Go commit was delayed by 1.2 s, and its call ended. The sole member's clock had lost 0.5 s, so it ordered that commit behind a later one of the same key.
- **Cause:** the leader compared a deadline only with its own clock.
- **Fix:** each frame of attempts says how long its sender has held the echoed probe, and names the sender's process. From those the leader bounds when the frame was sent, also across connections, which a freeze of 3 s closes.
  A frame that seems to arrive earlier reveals a freeze. The leader then shortens the deadlines that count from an earlier probe, before it orders that frame's commits. Gateways share that correction.
- **Rejected on paper:** a check against the followers' clocks, which a sole member lacks, and which can come after the later commit. The check of overtaken writes for the three clients' commits would cost every hot key a round trip.
- **What failed:** the first version refused the first commit after a freeze of 2 s. Its cache had a probe from between the freeze and its detection. A sender that notices the freeze now pings at once, and takes the answer's probe.
- **Test:** `TestFrozenLeaderOrdersNoExpiredCommitBehindLaterOne` and `TestLeaderFindsOnlyRealFreezes` in `internal/write`.
- **Cost:** about 17 bytes in each frame. A commit that is sent within a round trip of a detection can be refused as expired.
- **What remains:** the leader misses 10 ms, or up to the round trip of the later commit's cache or gateway. It misses the whole freeze if that node has started since, or runs 681ca51c. Its frames then equal those without a freeze, in which the first commit is on time.

## Review

Model-labelled, by a model that did not write the text above. The remainder holds for a sole member. In A no clock stops, and the later commit's cache starts while the first commit is on time.
In B the leader's clocks stand still for that start, and the first commit has expired. The leader has no earlier reading of the new cache's clock, and wall clocks may be wrong, so its inputs are equal. It must commit in A.
A fence for each client would miss a later commit of another client. With three members, the followers' clocks could narrow the case further, which nobody has built.
