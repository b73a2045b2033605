# A leader that only the other members can reach keeps its role

- **Found by:** an independent test (model-labelled).
- **Symptom:** while the leader's port dropped the traffic of the caches, every write got `UNAVAILABLE`.
- **Cause:** caches and gateways send only to the leader, and nothing told the leader that the other members still had them.
- **Fix:** each member reports how many caches and gateways have a working link to it. A leader with at least a quarter fewer than another member hands over. [The design](../caught-up-members.md) has the rules.
- **Test:** `TestLeaderThatNoCacheReachesHandsOver` and `TestLeaderWithoutClientsHandsOverToConnectedMember`.
- **Cost:** the hand-over takes about 6 s: 3 s for a link to count as silent, and 3 s of score. A leader that lacks under a quarter of the senders stays, and those cannot write.
