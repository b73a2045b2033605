# A cache whose clocks were frozen answers from its old watermark

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** 3 of 3 answers were fresh 2.5 s past their budget.
- **Cause:** a hit is aged by the cache's own clock. A first fix voided the watermarks at a frame from during the freeze, but a waiting read raced with that frame, the applier could delay the effect, and an escalated entry kept its own age.
- **Fix:** each node receives a heartbeat every 100 ms on a connection of its own. Before a group of reads, a status call, a new subscription and an escalation's reply, it polls that socket, and waits until what has arrived is read. A heartbeat that shows a freeze makes every earlier age unknown at once, in all roles. [clock.md](../clock.md) has the alternatives.
- **Second fix:** a freeze that outlasts the node's connections, as a restore of its memory does, leaves no frame that echoes an earlier probe. During a source outage the node then kept its too young watermark
  although it had reconnected: 2.1 s for a true 6.1 s in `TestNodeNoticesItsFreezeOnANewConnection`. It now also compares an upstream's uptime across connections and status calls.
- **Third fix:** a Python or TypeScript watch keeps its readings of a cache's clock across streams, and adds the time that this clock has lost to each watermark from before. `clients/testdata/watch_vectors.json` tests that.
- **Fourth fix:** the replies to the Go client's reads and watches have a reading of that clock too ([design and cost](../client-clock-monitor.md)). `TestClientAddsFreezeOfCacheToAges` tests that. Python and TypeScript reads get one with `WITHCLOCK`, which `clients/testdata/freeze_vectors.json` tests.
- **What remains:** a request that reaches the node before any such heartbeat or reading, as when the node is also cut off, or its memory has just been restored. It has the same state and inputs as a node that was never frozen and whose peers fell silent 1 ms ago, which must answer. Only a round trip for each read could tell them apart. A freeze of under 100 ms plus a round trip can be missed too.
- **Test:** `TestReadsThatWaitInAFrozenCacheGetNoStaleAnswer` (without the poll it failed in 2 of 3 runs), `TestFreezeInvalidatesEveryAgeUntilTheStreamMeasuresIt`, `TestFrozenNodeGivesNewSubscriberNoEarlierWatermark`, `TestFrozenMemberGivesNoAgeUntilItsNextWatermark` and `TestCallFromBeforeAFreezeGivesNoAge`.
- **Cost:** one `ppoll` call for each group of reads, and one connection with ten frames a second for each node. After a freeze, a node refuses until its stream has echoed a new probe.

## Review

Model-labelled, by a model that did not write the text above. The argument holds for a cache, and also for a client whose own clocks are frozen (`clients/frozen-client-understates-age`).
In A a reply arrives and is returned at once. In B the client's machine stands still between the two, with every clock. It reads the same bytes and times, and must return the value in A. A further round trip only moves the freeze behind it.
