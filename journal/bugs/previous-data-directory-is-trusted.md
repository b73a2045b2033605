# A member that returned to its previous data directory was trusted

- **Found by:** an independent test (model-labelled), area durability.
- **How it showed:** the member panicked with `tocommit(24) is out of range`, or formed a majority with a lagging member and lost 10 of 10 acknowledged writes.
- **Cause:** the evidence was named by the directory's path, so a run from another path left evidence that still matched the old log.
- **Fix:** each volatile directory records its cluster ID and member name. Before a member acknowledges anything, it empties every other one of that member, and at the same address takes its evidence over. A heartbeat that commits an entry that the log lacks, by index or by term, makes the member restart into a recovery, in place of the panic.
  For a run on another host or under another user ID, see [previous-directory-after-another-host](previous-directory-after-another-host.md).
- **Test:** `TestEvidenceOfMemberIsInOneDirectory` in `internal/store/volatile`, and `TestMemberWithOutdatedEvidenceRecovers` in `internal/store/consensus`.
- **Cost:** none. A member that moves to a copy of its directory now rejoins without a recovery.
