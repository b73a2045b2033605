# A new path gave its tables to the credentials of an earlier one

- **Found by:** a model tester, by reading.
- **How it showed:** a path that was removed, and later added for other tables, was open to its old credentials without `--force`.
- **Cause:** a credential names its paths as text, and keeps a name that no path has.
- **Fix:** such a change is refused without `--force`, and names the credentials.
- **Test:** `TestReusedPathNameNeedsForce` in `internal/control/settings`.
- **Cost:** restoring a removed path needs the flag too.
