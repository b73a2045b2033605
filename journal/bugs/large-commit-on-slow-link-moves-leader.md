# A large commit on a slow link moves the leadership repeatedly

- **Found by:** an independent test (model-labelled). Commit 2ec7d4d3 introduced it, and 681ca51c does not have it.
- **Promise:** a leader hands over for its clients only if far fewer caches and gateways reach it than another member.
- **Trigger:** a quarter or more of the senders repeat a commit whose frame needs over 6 s, such as one cache of two with 1 MB at 60 kB/s.
- **Symptom:** the leadership moves between two healthy members about every 5 s, for as long as the client repeats the commit. It showed in 2 of 2 runs.
- **Cause:** `scheduler.countSenders` counts only complete frames. The pings to the leader wait behind the large frame, and those to the followers do not. A hand-over for clients has no backoff.
- **Fix:** a sender counts while parts of a large frame arrive.
- **Test:** the script `growth/large-commit-on-slow-link-moves-leader/regression`.
- **Cost:** one lock of the scheduler for each read of a frame above 32 KiB.
