# A slow follower filled its disk with its Raft log

- **Found by:** an independent test (model-labelled).
- **How it showed:** with a fifth of a processor under a feed, a follower's log reached 62% of a disk of 256 MiB in 38 s. It exited, and could not start again.
- **Cause:** it appended every entry, and a truncation cannot pass the applied index.
- **Fix:** `checkBacklog` drops appends while committed entries of over 1 GiB, or 1/16 of the disk, wait to be applied. Heartbeats continue. Uncommitted entries do not count, because they may need a further append to commit.
- **What failed:** twice that limit left a log of 72 MiB on that disk, against the documented 64.
- **Not chosen:** a bulk pause for the backlog, with which one replaying or hung member would slow every feed. Answering with an empty append would make the leader repeat its window without a pause.
- **Test:** `TestFollowerThatCannotApplyBoundsItsLog`.
- **Cost:** such a follower counts toward no commit until it has applied 32 MiB. If the majority needs it, commits wait that long.
