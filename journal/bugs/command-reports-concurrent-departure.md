# A command called the node of another change safe to stop

- **Found by:** an independent test (model-labelled), area operator's tools, as a lead.
- **How it showed:** `restore` printed "safe to stop" for a source member that another operator was replacing. It had not waited for that member's removal from the consensus group.
- **Cause:** the departures were the difference between the topology at the command's start and the stored one.
- **Fix:** they are those of the command's own change.
- **Test:** `TestChangeReportsOnlyItsOwnDepartures` in `cmd/freshpath`.
- **Cost:** none.
