# An upstream that failed during the handshake stalled a stream for 3 s

- **Found by:** seed 4225 of the simulation, at 4f033ee.
- **How it showed:** a cache lost one member, and the next lost power 9 ms after the cache had begun to connect. The cache refused reads on a 2 s budget although every other node was ready. No answer was wrong.
- **Cause:** a `Follower` neither judged its upstream nor asked another candidate until the dial had ended, which takes 3 s on a silent host.
- **Fix:** after 1 s it asks the others, and moves to a young one that has the log. It does so at most once a minute, so a node whose handshakes are all slow still connects.
- **Test:** `TestFollowerLeavesUpstreamThatFailsDuringHandshake` in `internal/stream`. `TestFollowerCompletesHandshakeWhenAllAreSlow` fails without the limit.
- **Cost:** a node whose handshakes take over 1 s can lose one of them in a minute. A second silent handshake in that minute still takes 3 s.
