# A node whose settings had expired still accepted admin tokens

- **Found by:** a model's review of the known issues.
- **How it showed:** by reading. A revocation counts as in force on a node that is cut off once its limits have ended, but the token could still export its rows or restart it.
- **Cause:** only reads and writes checked the age of the settings.
- **Fix:** `Guard.CheckAdminIsCurrent` checks it for the admin routes, the settings service, the slow log and the list of credentials. The status stays readable.
- **Test:** `TestNodeWithExpiredSettingsRefusesAnAdminToken` in `internal/control/settings`.
- **Cost:** in an outage longer than the longest budget or `max_stale`, those commands need `--identity-dir`, as the manual already asks.
