# One large value kept a replica or a member from ever finishing a snapshot over a slow link

- **Found by:** a model tester, area growth.
- **How it showed:** with one row of 4 MiB and 5 Mbit/s, an emptied replica and an emptied member started their snapshots again every 3 and 5 s.
- **Cause:** their timeouts counted whole frames, and a row is never split. After 3 s without a frame a subscriber also judged the snapshot's upstream, whose age it did not know yet, and left it.
- **Fix:** a connection records when a part of a large frame has last arrived. The timeouts of subscriptions, merged streams, Raft snapshots and partition transfers count from that. A snapshot's upstream is left only after that timeout. Both nodes were then ready after 8 s and 8 MiB.
- **Test:** `TestLargeRowCrossesSlowLinkOnce` in `internal/stream`, and `TestCloseOnStallWaitsOnlyForFrameThatMakesProgress` in `internal/transport/wire`.
- **Cost:** one reading of the clock for each socket read of a frame above 32 KiB.
