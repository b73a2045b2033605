# The first member of a grown source started a second cluster on an empty disk

- **Found by:** an independent test (model-labelled), area durability.
- **How it showed:** the member became ready under a new cluster ID while the other two dialed it. Emptied caches joined it, and acknowledged writes that the real cluster never got.
- **Cause:** its topology file listed one member, so its own report completed the bootstrap before any peer could connect.
- **Fix:** Before it relies on reports, a member waits for the nodes that dial it. Every source member among them must report, and so must the members of a newer topology, which other roles name in their handshake.
  **Not closed:** while no node of the cluster can reach it, this start has the same command, files and messages as the first start of a new cluster, which must bootstrap. Listing the new members in its topology file closes that. See [isolated-empty-first-member-stays-split](isolated-empty-first-member-stays-split.md).
- **Test:** `TestFirstMemberDoesNotLeadAloneAfterGrowth` in `internal/store/consensus`, and `TestEmptyFirstMemberStartsNoSecondCluster` in `internal/control/node`.
- **Cost:** a source of one or two members starts 4 s later after a reboot and on its first start, or 1 s on loopback. A larger one waits until 0.3 s after its start.
