# The primary stayed refused after a promoted standby was rebuilt

- **Found by:** an independent test (model-labelled) of host names with several addresses.
- **Symptom:** a standby behind such a name was promoted, and then rebuilt from the original primary. Connectors kept refusing that primary as deposed.
- **Cause:** the name counted as a sole address, whose earlier reports are kept. Only a probe's memory linked a report to its address, and only for the last run of a primary.
  Two primaries of one timeline behind the name also marked each other as replaced for good.
- **Fix:** a report has its address, as an optional member of the stored JSON. A standby of the same system replaces each report from its address that precedes its own start. One that was already running replaces none, since the address may have moved.
  A standby that is rebuilt at another address looks like a new one beside an unreachable primary, so that case needs an acceptance, as does a report that was stored without its address.
- **Test:** `TestRebuiltStandbyEndsTheRefusalOfThePrimary`, `TestRebuiltSecondPrimaryOfOneTimelineEndsTheRefusal`, `TestOnlyRebuiltStandbyReplacesTheReportsOfItsAddress`.
- **Cost:** as for a listed host, an address that moves from a running primary to a standby with a later start counts as that primary's rebuild.
