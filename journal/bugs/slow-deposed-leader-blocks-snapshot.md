# A slow former leader's snapshot transfer blocks that of the new leader

- **Found by:** an independent test (model-labelled) of durability.
- **How it shows:** a follower needs a snapshot of 500 MB, and its sender runs for 20 ms of every 2 s. After 20 s the new leader has sent 4 MB, and each commit waits about 2 s for the slow member. No write is lost.
- **Cause:** a sender that loses the leadership finishes its transfer, so that snapshots converge across changes of leader. `receiveSnapshot` holds `restoreLock` for it, and only 5 s without a frame end it.
- **Status:** open, a regression of that rule. Stopping the slow member ends its transfer.
- **Left to try:** require a minimum rate while a transfer of a later term waits. It must not restart transfers on a link that is slow for every sender (`TestSnapshotConvergesAcrossChangesOfLeader`).
- **Test:** `test/knownbugs/testdata/durability/slow-deposed-leader-blocks-snapshot/run`.
