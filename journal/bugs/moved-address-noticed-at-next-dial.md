# Ages omit the commits behind a moved address until the next dial (narrowed)

- **Found by:** an independent test (model-labelled) of [two addresses that move](two-addresses-move-to-earlier-timeline.md).
- **Symptom:** two proxies moved back to a primary of an earlier timeline, and kept their connections. With a budget of 2 s, the old value was fresh for 6.6 s with listed hosts, and for 5.1 s beside a silent address.
- **Cause:** a listed host was dialed only every 5 s. Once a dial had found the other primary, watermarks continued for the 3 s in which the session searched for an address of its own server.
- **Fix:** every address is dialed each second. During that search, watermarks do not pass its start. The same two cases took 2.6 and 2.1 s, in one run each.
- **State:** open for the time until the next dial that is answered, which is a second and a connection's setup, or longer if the address dropped packets before. In one execution the address moves just after a dial, and the application commits on the other server.
  In the other nothing moves. Every open connection carries the same bytes in both.
- **Rejected:** a watermark that is no younger than the last dial adds up to a second to every age in health. Five dials a second would fit the delivery reserve, but start 45 backends a second with three connectors and three servers.
- **Prototype, not kept:** each watermark was limited to the start of the last dial that reached the session's server. The script passed, with 1.6 s in its last attempt, but healthy reads failed.
  These are from one run each, of 8 s, on loopback with three connectors:

  | variant | median age under a budget of 5 s | reads that were not fresh, under 250 ms and 1 s | under 5 s, after 6 s in which the role could open no connection |
  | --- | --- | --- | --- |
  | no limit | 120 ms | 0 and 0 of 679 | 0 of 169 |
  | a dial every second | 1,005 ms | 103 and 8 of 199 | 172 of 172 |
  | a dial every 200 ms | 307 ms | 0 and 0 of 497 | 171 of 171 |

  A server at its connection limit, or a drained proxy, would thus stop every read. To lift the limit while dials fail restores the bug for an address that drops packets.
- **Test:** `TestListedHostIsDialedEverySecond`, `TestWatermarksWaitForTheSearchAfterAnotherPrimary`, and the expected failure in `test/knownbugs`.
- **Cost:** one new connection a second from each connector to each listed host. While a second primary runs in the URL, ages grow each second by the time of one dial, or by up to 3 s if the resolver is silent.
