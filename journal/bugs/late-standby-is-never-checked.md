# A standby that appeared after `postgres check` was never checked

- **Found by:** a review of the journal (model-labelled).
- **Symptom:** a standby without a quorum or fencing could be added and promoted, and the old primary then confirmed freshness. Nothing warned of it.
- **Cause:** only `postgres check` compared the standbys with `synchronous_standby_names`.
- **Fix:** each connector applies the same rule to the connected standbys every second. `status` prints the finding, and `FreshpathStandbyUnfenced` fires.
- **Rejected:** refusing reads. The standby may never be promoted, and to add one would stop a healthy cluster.
- **Open:** a standby that replays only an archive is invisible.
- **Test:** `TestStandbyThatAppearsAfterTheCheckGetsAWarning`.
