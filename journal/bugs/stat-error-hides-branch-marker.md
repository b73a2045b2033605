# An I/O error hid a member's markers

- **Found by:** an independent test (model-labelled).
- **How it showed:** with `EIO` from `stat`, a member that had stopped on an old copy served it again.
- **Cause:** `hasDataFile` took every error for an absent file. `cluster up` did the same for its `security` directory.
- **Fix:** one listing of the directory, whose failure ends the start. `cluster up` takes only `ENOENT` for an unsecured cluster.
- **Test:** `TestUnreadableMarkerIsNotAbsent`.
- **Cost:** none.
