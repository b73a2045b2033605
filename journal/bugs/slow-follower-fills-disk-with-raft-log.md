# A slow follower filled its disk with its Raft log

- **Found by:** an independent test (model-labelled).
- **How it showed:** with a fifth of a processor under a feed, a follower's log reached 62% of a disk of 256 MiB in 38 s. It exited, and could not start again.
- **Cause:** it appended every entry, and a truncation cannot pass the applied index.
- **Fix:** `checkBacklog` drops appends while committed entries of over 1 GiB, or 1/16 of the disk, wait to be applied. Heartbeats continue. Uncommitted entries do not count, because they may need a further append to commit.
- **What failed:** twice that limit left a log of 72 MiB on that disk, against the documented 64.
  With the lower limit the follower soon needed a snapshot, and still exited in 2 of 2 runs: its spool kept the entries that it had applied, and left no space for their rows.
  A spool now frees what has been read, on Linux. The follower then ran through the 75 s of the feed, with a log of at most 61 MiB (one run).
- **Not chosen:** a bulk pause for the backlog, with which one replaying or hung member would slow every feed. Answering with an empty append would make the leader repeat its window without a pause.
- **Test:** `TestFollowerThatCannotApplyBoundsItsLog` and `TestSpoolFreesTheSpaceOfReadRecords`.
- **Cost:** such a follower counts toward no commit until it has applied 32 MiB. If the majority needs it, [commits wait for its whole deficit](slow-follower-stops-writes-after-one-failure.md).
