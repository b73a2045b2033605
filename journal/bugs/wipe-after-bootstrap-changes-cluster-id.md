# A wipe just after the bootstrap left other nodes with the first cluster ID

- **Found by:** an independent test (model-labelled), as a lead.
- **How it showed:** the head and the cache were refused by their source for good. No write had been acknowledged.
- **Cause:** the first member gave the new ID to every dialer while only its own disk had it.
- **Fix:** a member of several whose log has only the first entry accepts no other role. The second entry needs an election, and so a majority with the ID.
- **Test:** `TestWipeJustAfterBootstrapLeavesOneClusterID` in `internal/control/node`.
- **Cost:** none, because nothing is served before that election.
