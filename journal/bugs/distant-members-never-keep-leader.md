# Members over 530 ms apart never kept a leader after a restart

- **Found by:** an independent test (model-labelled) of [old-sole-leader-overwrites-majority](old-sole-leader-overwrites-majority.md), whose fix caused it.
- **How it showed:** with round trips of 600 ms, the term rose every 2 s and nothing committed, also in a new cluster.
- **Cause:** a follower dropped a new leader's heartbeats until that had answered its query. The first response took two round trips, and Raft deposes a leader after 1 s without a quorum.
- **Fix:** meanwhile the follower takes each heartbeat without its commit index and read context, and answers it. The script committed after 5.8 s.
  It takes the first append as such a heartbeat too. The first real one is 50 ms later, which still deposed every leader at 950 ms.
- **Test:** `TestDistantMembersFollowNewLeader` in `internal/store/consensus`.
- **Cost:** none known.
