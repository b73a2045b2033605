# On a slow link, a write without a probe overwrites what its client wrote after the close (open)

- **Found by:** the check of [a fix](reply-to-closed-client-moves-send-time.md).
- **How it shows:** a client sends two conditional writes of 90 KB at 1 Mbit/s, closes, and writes the key elsewhere. The first wins in 5 of 5 rounds, and in 0 of 5 without the limit. Random pipelines at round trips of 4 and 20 ms lost one write in each of 4 of 666 rounds, all with conditional writes.
- **Cause:** the close waits in the client's kernel. The reply to a conditional write has no predictable first byte, so the probe has no output, and the connection counts as open.
- **Other cases:** input that ends with a whole command is not probed. A `SET` of 10 KB that arrived at once, while the rate limit delayed its FIN, won in 16 of 60 rounds. By the code, neither is an HTTP pipeline that leaves no backlog or burst in the socket.
- **Attempt:** counting a connection without a probe byte as closed refused 2 to 7 of 150 conditional writes of an open pipeline at 1 Mbit/s, against none. It was not kept.
- **Test:** `test/knownbugs/testdata/history/slow-pipeline-hides-close-remainder`.
