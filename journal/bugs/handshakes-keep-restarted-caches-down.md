# Abandoned handshakes kept restarted caches down

- **Found by:** a model tester.
- **How it showed:** a minute after two caches with many clients had restarted, about 1% of the reads were fresh.
- **Cause:** the handshakes shared the processor in their order of arrival, so each ended after its caller's timeout.
- **Fix:** key exchanges [get the idle time](../bounded-handshakes.md), the newest first, and none is done for a closed socket.
- **Test:** `TestAbandonedHandshakeGetsNoKeyExchange` in `internal/security`. No test covers the order and the priority, which only a run of 90 s shows.
- **Cost:** a node without idle time may start only 50 handshakes a second on each port.
