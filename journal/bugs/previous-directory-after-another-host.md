# A member trusted its previous directory after it had run on another host

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** with the leader down, the member formed a majority with a lagging one, and an acknowledged commit index was used again.
- **Cause:** a run on another host cannot withdraw the evidence, and only the leader that had counted the member could refute it.
- **Fix:** a start on another host is a recovery, which needs a majority of the other members. Each recovery takes a higher generation number, and ends only once that majority has stored it. A member that starts on evidence stays out of Raft until enough voters for a quorum with it have reported no later generation. The two sets meet.
  A first design let each member drop the messages of an outdated one. With five members, a candidate that knew nothing could still count its vote.
  A sole member has nobody to ask. Its dialers reveal the old directory ([grown-member-leads-on-previous-host](grown-member-leads-on-previous-host.md)).
  `status` now reports a recovery as ended only once the disk has recorded that. `TestRandomFaults` cut the power in between, and then emptied a second member.
- **Test:** `TestPreviousHostIsRefutedWithoutLeader` and `TestRecoveryWaitsUntilItsGenerationIsStored` in `internal/store/consensus`.
- **Cost:** the file `raft.generations`, which each member writes for each recovery. A restarted process rejoins one round trip later. A member that can reach only the leader does not finish a recovery, and with five members it does not rejoin.
