# One slow disk on the leader fails nearly every write

- **Found by:** an independent test (model-labelled).
- **Symptom:** with syncs of 1.2 to 2 s on the leader alone, 83 to 100% of the writes got `UNKNOWN`, and the leader stayed.
- **Cause:** the leader replies after it has applied an entry, which follows its own sync. It handed over only if one sync took over 2 s, and never for its applier.
- **Fix:** it hands over when its lag is much higher than that of another member. [The design](../caught-up-members.md) has the rules.
- **Test:** `TestLaggingLeaderHandsOverOnce`. The script that showed it then committed 2,056 of 2,056 writes. `TestEquallySlowMembersKeepTheirLeader`, `TestLeaderWhoseSlowDiskIsInEveryQuorumStays` and `TestMembersThatLagOnlyAsLeadersHandOverOnceEach` guard against flapping.
- **Cost:** writes are slow or fail for the 2 to 4 s until the hand-over. Heartbeats and their responses grow by a few bytes.
