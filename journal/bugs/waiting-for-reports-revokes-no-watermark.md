# Members that waited for a report revoked no watermark

- **Found by:** a model tester, from a reading of the recovery.
- **How it showed:** three members served old copies and stopped while a cache was cut off. One member was down when that partition ended. The cache then answered 40 of 40 reads with the overwritten value as fresh, up to 45 s after the write and under a budget of 30 s.
- **Cause:** `evaluateRound` reset the revoked position in each round, and set it only in `awaits_newer_directory`.
- **Fix:** a member revokes in every state if it has stopped on a branch, if a report shows one, or if it waits for `one history`. A revocation for a lost commit stays when a report goes missing. Only a working quorum or the end of the untrusted phase ends it.
- **Test:** `TestRevocationLastsInEveryWaitingState` in `internal/store/consensus/recovery`.
- **Cost:** caches with the right history refuse in these states too, unless they have a watermark from after the member's start. An absent member alone revokes nothing.
