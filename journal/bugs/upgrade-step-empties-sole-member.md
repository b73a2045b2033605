# An upgrade step destroyed a source of one member

- **Found by:** an independent test (model-labelled), area upgrades.
- **How it showed:** the changelog said to empty each member that had reported a full disk. A sole member then started a new cluster, and no copy of the rows remained.
- **Cause:** the step had no exception for a member without peers.
- **Fix:** the step applies only to a minority of three or more members, and comes before their start. No step empties a replica.
- **Test:** none, because the mistake was in the text alone. `TestReleasedDataOpens` starts every member on its data.
- **Cost:** none.
