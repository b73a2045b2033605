# Snapshots that outlast the log

**Problem.** The leader kept up to 4 GiB of log for a member that loads a snapshot: 3 minutes of a feed, where 200 GB of rows take 25. The
member then needed another snapshot, forever. And each open snapshot kept one more copy of the tables on the sender's disk.

| Option | Result |
| --- | --- |
| Keep the leader's log without a bound | Fills the disk of the member that matters most. Not built. |
| Reset the member's Raft log first, and replicate as usual while the rows load | A failed transfer leaves the state behind the log, which turns a slow member into one that has lost data. Not built. |
| Read the rows without a fixed index, which keeps no table | Conditional transactions cannot be applied again to such a state. Not built. |
| **Send committed entries between the rows, and spool them on the member** | Converges whenever the member applies faster than the source commits. |

**Real processes.** Three members, 200,000 keys, a feed of 20,000 rows/s and the checker. Both builds had the log cut to 16 MiB and the
snapshot rate to 4 MiB/s. One follower was wiped; one run each.

| | 0b00a3f | with the spool |
| --- | --- | --- |
| Ready after | not within 36 s, after 2 snapshots | 13.4 s, 1 snapshot |
| Largest log of the leader; largest spool | 28 MiB | 27 MiB; 85 MiB |

**The sender's disk.** Before each flush the store compares the replaced tables that are still read with a quota, and ends the newest
snapshots first: ending the oldest would let none finish.

**Exit after a full disk.** A member whose Raft log had failed still closed its store in order, which sorts the memtable and takes seven
fsyncs in a row. At 0.4 s each that is the 2.6 s of random seed 4102, on a starved machine. It now aborts the store with no fsync
(`TestAbortWaitsForNoSync`). I did not reproduce the late exit on real processes: at load 100, 0b00a3f exited in 42 to 94 ms.

**A hang of the storage tests.** `Link` of Pebble's in-memory file system takes a read lock twice, and deadlocked with `CrashClone` in
`TestCrashRecovery`. It reproduced with 16 threads on 3 busy cores. Package `crashfs` keeps the two apart.
