# Beside a slow follower, one failure stops writes until it has fetched its whole deficit (narrowed)

- **Found by:** an independent test (model-labelled). 09023064 introduced it.
- **Promise:** three members keep committing when one fails. The journal of that commit gives the cost as the time to apply 32 MiB.
- **Trigger:** a follower has a tenth of the processor time during a feed of 30 s, and then the other follower is killed.
- **How it showed:** on disks of 512 MiB, no write committed for 4.2 and 3.7 s, against 0.1 s on b923b30d and 0.0 s without the feed. On 256 MiB, with a feed that continued, writes failed for 5 and 13 s, against none.
- **Cause (inferred):** `checkBacklog` drops appends, so the follower's log falls behind by up to the leader's `maxRetainedBytes`, or needs a snapshot. It can append that deficit only as fast as it applies.
  With the default limits the deficit reaches 4 GiB (not measured).
- **Fix:** a follower drops appends only if its backlog also exceeds the spare disk space. That leaves a quarter of the disk, and room for a copy of all other files, which a snapshot needs.
  The original case went from 14.6 s to 0.1 s without a commit, in one run each on three cores.
- **Test:** `TestFollowerWithBacklogAndSpareDiskSpaceCompletesQuorum`.
- **Cost:** a slow follower's Raft log can take up to three quarters of an otherwise empty disk.
- **What remains:** a follower whose disk is about half full still drops appends: `durability/slow-follower-stops-writes-after-one-failure-remainder`.
  A bulk pause from then on would bound its deficit, but one hung member would then slow every feed.
