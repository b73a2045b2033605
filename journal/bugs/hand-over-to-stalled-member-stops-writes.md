# A busy leader keeps handing over to a follower whose disk hangs

- **Found by:** an independent test (model-labelled).
- **Symptom:** all writes stopped for 1.2 s in every 3 to 4 s.
- **Cause:** the stalled follower was idle, so it had the lowest scheduling delay. Raft drops proposals until a transfer times out, and nothing remembered the failure.
- **Fix:** a successor must have caught up. One that has failed to take over is not tried again for 5 s, doubling to 320 s, unless the leader stops or has stalled. [The design](../caught-up-members.md) has the rules.
- **Test:** `TestStalledMemberIsBehindAndNoSuccessor`.
- **Cost:** a leader that stops while no member has caught up leaves an election to them.
