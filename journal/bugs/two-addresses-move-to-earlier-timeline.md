# Connectors stayed on the old server when two addresses moved to an earlier timeline

- **Found by:** an independent test (model-labelled) of host names with several addresses, as a variant of [one address](address-moves-to-earlier-timeline.md).
- **Symptom:** two proxies moved to a primary of an earlier timeline and its standby. The old value stayed fresh for the 17 s that were observed.
- **Cause:** a session continued while the name had its address, even if that address had moved. It also ignored the other hosts of the URL, and a move of its own address to a standby.
- **Fix:** a session ends once its own address reaches another primary. If any other address does, the connector dials them all, and ends the session unless one still reaches its server. A failure of the resolver for its own host ends none.
  The move shows only [at the next dial](moved-address-noticed-at-next-dial.md).
- **Test:** `TestTwoAddressesMoveToEarlierTimeline`, `TestOtherPrimaryEndsNoSessionWhoseServerMayBeReachable`.
- **Cost:** while a second primary runs in the URL, each dial of it causes one more of each address, and a primary that accepts no new connection within about 3 s loses its sessions.
