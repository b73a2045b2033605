# After a change of leader, a `SET` that had waited behind a large value overwrote a newer write

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** a `SET` waited in a closed client behind 300 KB while its cache was paused. A newer value was acknowledged, the leader was killed, and the old value won in 10 of 10 rounds.
- **Cause:** the new leader compared the start of its history with the write's arrival, but searched it from the arrival of the backlog.
- **Fix:** it compares the time from which it searches, and keeps 3 s. Two related gaps are closed too. A cache whose history has overflowed assumes a change if any other connection has written since. Consecutive stalls add up unless output lies between them. The script now loses 0 of 5.
- **Test:** `TestWriteFromBeforeHistoryCountsAsOvertaken` in `internal/write`, and `TestInputBehindBacklogHasItsWait` in `internal/transport/delivery`.
- **Cost:** a half-closed write that is older than a history is refused.
