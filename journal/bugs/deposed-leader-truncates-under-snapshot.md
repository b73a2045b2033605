# A deposed leader truncated the entries that its snapshot still needed

- **Found by:** the project, when `TestSnapshotConvergesAcrossChangesOfLeader` failed in 7 of 40 runs.
- **How it showed:** with a change of leader every 2 s, each transfer to an empty member failed with "unavailable due to compaction", so the member never recovered.
- **Cause:** only a leader retained its log for a transfer. One that had handed over kept the minimum, also of the entries that it had yet to send.
- **Fix:** each running transfer retains its unsent entries, up to the log's maximum size.
- **Test:** the same test, unchanged, in `internal/store/consensus`.
- **Cost:** none known.
