# A sole member dropped a damaged last record without an error

- **Found by:** a model-labelled review of the code.
- **How it showed:** in a test, a member whose last acknowledged entry was damaged on the disk started without it after a reboot.
- **Cause:** an invalid last record looks like a torn write, and the last entry of an idle member stayed the last record for good.
- **Fix:** within a second, an idle member writes a record with its commit index after it. Damage then fails the start.
  For a record of the last second, see [damaged-last-record-remainder](damaged-last-record-remainder.md).
- **Test:** `TestSoleMemberDetectsDamageToItsLastEntry` in `internal/store/consensus`.
- **Cost:** at most one more sync a second.
