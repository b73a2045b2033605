# A member that stores no entries passes `/readyz`

- **Found by:** an independent test (model-labelled).
- **Symptom:** a member whose disk hung, or that received a snapshot, stayed ready. A disruption budget then let another be evicted, and all writes failed.
- **Cause:** a member was ready for good after its first watermark.
- **Fix:** a member that is behind is not ready. It still serves what it has. The lag counts from the commit index, so members stay ready through a source outage. [The design](../caught-up-members.md) has the rules.
- **Test:** `TestMemberWithStalledLogIsNotReady` and `TestStalledMemberIsBehindAndNoSuccessor`.
- **Cost:** a member that trails a feed by over 1.5 s blocks a drain meanwhile.
- **The same mistake:** a replica passed `/readyz` at any age. It now fails while a received change has waited 3 s to be applied (`TestStalledReplicaFailsReadinessProbe`).
  One that reaches no upstream still passes, as every replica must during a source outage.
