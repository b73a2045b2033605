# A refused change of the settings was stored

- **Found by:** simulation seed 23046, in which a member had left the topology although its removal was refused.
- **Cause:** a reset ended the first attempt while its write was in the log. The retry read the old row, and failed a check of the members' health that the first attempt had passed.
- **Fix:** the leader refuses an operator's change only after it has written the row again, on the condition of its version. If that fails, the sender retries against the new row.
- **Rejected on paper:** a sender that distrusts a refusal after an unanswered attempt. It cannot tell a follower's empty reply from that of a leader whose commit timed out.
- **Test:** `TestRetryIsNotRefusedWhileAnEarlierAttemptMayBeStored`.
- **Cost:** a refusal takes a commit, so a source that cannot commit gives a timeout instead.
