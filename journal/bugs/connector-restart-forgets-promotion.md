# A restart of all connectors revived a deposed primary

- **Found by:** an independent test (model-labelled), area the fence against a deposed primary.
- **How it showed:** connectors that had refused the old primary confirmed it again after their restart, while the new one was unreachable.
- **Cause:** what the probes and the peers had reported was only in memory. Likewise, an address that returned to the old primary replaced the report of the new one.
- **Fix:** each connector saves the reports in `postgres-timelines.json` when a server's state changes, and before it reports a refusal. A restored report has no age, so it is ordered by the server's clock until a later probe. The report of a later timeline is kept when its address reaches a primary on an earlier one.
- **Test:** `TestRestartKeepsRefusingTheDeposedPrimary`, `TestAddressThatReturnsToDeposedPrimaryKeepsTheLaterTimeline`, `TestRestoredReportsAreOrderedByTheirAnswers`.
- **Cost:** one small file, written at each refused connection attempt. After a standby was promoted by mistake, removing it from the URL no longer ends the refusal: the primary must be accepted.
