# Raft repeated a probe's entries for each heartbeat response

- **Found by:** the simulation ([simulated-capacity](../simulated-capacity.md)).
- **How it showed:** one write to a member that was catching up held 35 copies of one append, 17.7 MB.
- **Cause:** each heartbeat response makes Raft send its probe again, with up to 1 MiB of entries.
- **Fix:** the leader sends a probe's entries at most once a second, and the repeats empty. That still [filled a link of 1 MB/s](remote-reads-keep-region-stale.md), so they are now also empty until the member has answered [that append](catching-up-member-keeps-link-saturated.md).
- **Test:** `TestRepeatedProbeHasNoEntries` in `internal/store/consensus`.
- **Cost:** if the first probe is lost, its entries follow one round trip later.
