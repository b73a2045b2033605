# A working voter is removed beside one whose disk hangs

- **Found by:** an independent test (model-labelled).
- **Symptom:** `topology remove --force` succeeded, and no write committed afterwards.
- **Cause:** a voter counted as healthy if it answered heartbeats, which wait for no disk.
- **Fix:** the command is refused unless the voters that stay have caught up. The leader demotes a voter only once a majority of those also has the entry of that topology, which is the first to show a stall in an idle group.
- **Test:** `TestNoVoterIsRemovedBesideStalledOne` and `TestStalledMemberIsBehindAndNoSuccessor`.
- **Cost:** a removal is refused while a member that stays trails a feed by over 1.5 s.
