# A leader that only the other members can reach keeps its role

- **Found by:** an independent test (model-labelled).
- **Symptom:** while the leader's port dropped the traffic of the caches, every write got `UNAVAILABLE`.
- **Cause:** caches and gateways send only to the leader, and nothing told the leader that the other members still had them.
- **Fix:** each member reports how many caches and gateways have a working link to it. A leader with at least a quarter fewer than another member hands over. [The design](../caught-up-members.md) has the rules.
- **Test:** `TestLeaderThatNoCacheReachesHandsOver` and `TestLeaderWithoutClientsHandsOverToConnectedMember`.
- **Cost:** the hand-over takes about 6 s: 3 s for a link to count as silent, and 3 s of score.

## A lack of under a quarter
- **Found by:** a model's reading of that rule. Such a leader stayed, and those senders could not write.
- **Fix:** `checkMissingClients` hands over for any lack that lasts 15 s, to a member that is no slower. A member that has done so waits 1 min before it does so again, which doubles up to 30 min.
- **Not changed:** the hand-over for a quarter has no backoff. It would leave a quarter of the senders without writes for a minute, where a further hand-over takes 6 s.
- **Test:** `TestLeaderThatLacksOneClientHandsOver` and `TestMembersThatLackOneClientOnlyAsLeadersHandOverOnceEach`.
- **Cost:** those senders wait about 18 s. If each member lacks another sender, some stay without writes.
