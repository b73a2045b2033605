# A slow former leader's snapshot transfer blocks that of the new leader

- **Found by:** an independent test (model-labelled) of durability.
- **How it showed:** a follower needs a snapshot of 500 MB, and its sender runs for 20 ms of every 2 s. After 20 s the new leader has sent 4 MB, and each commit waits about 2 s for the slow member. No write is lost.
- **Cause:** a sender that loses the leadership finishes its transfer, so that snapshots converge across changes of leader. `receiveSnapshot` holds `restoreLock` for it, and only 5 s without a frame end it.
- **Fix:** the member reads and discards the transfer of the later term for 3 s. If that is four times as fast, and the member has mostly waited for the earlier sender, it ends the earlier transfer. The script's follower was restored after 8 s.
  A fixed minimum rate was rejected, because it restarts transfers on a link that is slow for every sender.
- **Test:** `TestSlowFormerLeaderDoesNotBlockSnapshot` in `internal/store/consensus`.
- **Cost:** while a former leader finishes its transfer, the new one sends rows that are discarded, for 3 s of every 18.
