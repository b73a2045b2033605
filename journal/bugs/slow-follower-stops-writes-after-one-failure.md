# Beside a slow follower, one failure stops writes until it has fetched its whole deficit (open)

- **Found by:** an independent test (model-labelled). 09023064 introduced it.
- **Promise:** three members keep committing when one fails. The journal of that commit gives the cost as the time to apply 32 MiB.
- **Trigger:** a follower has a tenth of the processor time during a feed of 30 s, and then the other follower is killed.
- **How it showed:** on disks of 512 MiB, no write committed for 4.2 and 3.7 s, against 0.1 s on b923b30d and 0.0 s without the feed. On 256 MiB, with a feed that continued, writes failed for 5 and 13 s, against none.
- **Cause (inferred):** `checkBacklog` drops appends, so the follower's log falls behind by up to the leader's `maxRetainedBytes`, or needs a snapshot. It can append that deficit only as fast as it applies.
  With the default limits the deficit reaches 4 GiB (not measured).
- **Not tried:** a bulk pause once the follower drops appends would bound the deficit.
- **Script:** `durability/slow-follower-stops-writes-after-one-failure`.
- **Tried and reverted:** in b1e0e27a a follower took entries while its disk had spare space. The script's outage fell from 14.6 s to 0.1 s, in one run each. But that follower's log reached 112 MiB of 256,
  which is [the earlier bug's](slow-follower-fills-disk-with-raft-log.md) symptom, and its disk was 72 to 94% full in four runs. With the backlog capped at the log's limit, the outage was over 20 s in two runs.
