# Connectors stayed on the old server when its address moved to a restored dump

- **Found by:** an independent test (model-labelled) of the probes for a deposed primary.
- **Symptom:** the old price stayed fresh without limit, although every probe reached the new server.
- **Cause:** reports of another system identifier were ignored, and so was a second primary of the same timeline beside a quorum. A peer that had moved to such a server through its URL was ignored too.
- **Fix:** when a new connection to an address reaches another primary than the one before, and no timeline orders the two, the earlier run of a server is refused. Connectors exchange and save that like other reports. A connector also stops while a peer has published a later snapshot from another server.
- **Test:** `TestAddressMovesToRestoredDump`, `TestConnectorWithNewURLStopsThoseOnTheOldServer`, `TestOlderDumpIsServedWithoutAcceptance`, `TestOnlyLaterDialOfUnorderedPrimaryReplacesServer`.
- **Cost:** if the address returns, the old server must be accepted or restarted. Two more round trips for each session.
