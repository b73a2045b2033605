# Connectors never replaced a slot whose WAL was missing

- **Found by:** an independent test (model-labelled), area PostgreSQL.
- **How it showed:** after a clean stop and `pg_resetwal --wal-segsize=64`, every stream ended with `requested WAL segment ... has already been removed` (58P01). No snapshot followed, and reads were refused.
- **Cause:** PostgreSQL sets `invalidation_reason` only for WAL that it removes itself, so `findReasonToLoad` accepted the slot.
- **Fix:** after that error, the next session with the same run of the server and the same stored position takes the slot for lost. It copies a peer's rows, or takes a snapshot if no peer streams.
  The error is identified by its code and its routine, `WalSndSegmentOpen`, because the message is translated and other missing files have the same code.
- **The transient case:** PostgreSQL's commit eb4e7224a1c6 describes the same error for a WAL sender that decodes during a promotion, before recovery has ended. A session opens its stream only after the server has left hot standby.
- **Rejected:** an entry in `unsendableErrorClasses`. One lagging connector would then cause a snapshot on all of them.
- **Test:** `TestResetWALCausesASnapshot` and `TestSlotWithoutItsWALIsReplacedFromAPeer`, which time out without the fix. The original script passed 3 of 3 runs in 7 to 8 s, and its control in 3 s.
- **Cost:** the load starts at the first error, so putting a removed segment back no longer avoids it. `postgres check` does not report the missing WAL.
