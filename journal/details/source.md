# Details of the source

These are the thresholds and corner cases behind [the source and its storage](../../docs/internals/source.md), as of 4746816b.

## Write path

1. A cache validates the transaction and queues it in its *interactive* or *bulk* lane. It numbers each batch that leaves a lane, and
   sends it on the leader's credit.
2. A gateway merges the batches of its caches into one connection to the leader. Without gateways, caches send to the leader itself.
3. The leader checks each batch's deadline, puts the batches of all caches into one log entry, and syncs it while the followers do. If a
   quorum is 10 ms away or more, each hop pauses after sending (the leader for about 16 ms, the others for up to 4 ms), so that more transactions share an entry.
   The leader's pause ends with the commit of an earlier entry, or after 30 ms at most, so one message carries that commit and the next entry.
4. Once a majority has synced the entry, every member applies it: it checks the `IFVERSION` conditions, gives each transaction
   the next commit index, and writes the rows. The leader then replies.

A sole voter syncs one more record before it counts an entry, because damage to a log's last record passes for a torn write.

A cache reports an outcome within 2.5 s, or 2.8 s for a [held write](../../docs/internals/source.md#overtaken-writes) if its round trip to the leader is 700 ms or more. One connection's writes commit in the order sent, also across changes of leader and unknown outcomes. A transaction takes its
position in the commit order within 2 s of reaching the cache's host, or never; one of the Go, Python or TypeScript client takes it before the call ends.
A later write is therefore never overwritten by it, whichever cache, link, gateway or
leader was paused, as long as the leader's elapsed-time clock keeps running. A cache or gateway whose clocks have stood still learns that from the next frame of a node
that it knew before, and moves its deadlines back. On a new connection it relies on that node's wall clock.

## Overtaken writes

A stock client does not wait those 2 s when its connection ends. The leader therefore remembers the keys of the last 3 s of writes.
A write is *overtaken* if another cache or lane has changed one of its keys since its first byte arrived, or since a backlog in front of it did, or input that no acknowledged output follows. On Linux, the kernel's receive timestamps give those times.
A write with a condition on its own key is overtaken only by a delete. Each cache does the same for its own connections. The Go client's writes are not checked, because they expire before `Commit` returns.

An overtaken write is ordered only if its connection was still open after every write that has overtaken it reached the leader.

| case | the leader |
| --- | --- |
| A write is overtaken, or arrived before the last entry of an earlier term | holds its batch, and asks the cache to confirm it. That costs one round trip. |
| Another batch is of the same lane | orders it after the held one. |
| Another batch writes a key of the held one | holds it too, for at most 1.5 round trips of the first cache plus 50 ms, or for 1 s after a second question or for the first write of a long pipeline. It does not for a cache that is too distant to confirm in time. |
| The cache confirms | orders the batch, without each write whose connection had closed and that another connection has overtaken by then. |
| A write of an open connection was overtaken after the question | asks again. |
| The cache does not confirm within 1 s, or a bulk batch by its deadline | cancels the batch, whose writes get `UNAVAILABLE`. |

## Probes

A client's close waits behind the input that does not fit the cache's socket, but a closed socket answers output with a reset. So before a cache confirms a connection with 4 KiB of unread input,
it waits for output, and for the client's TCP acknowledgement of that. Without both in time, the connection counts as closed. A client that has no space for output gets 1.5 round trips plus 5 ms for its reset instead. Probes need Linux.
A Redis pipeline is also probed for 2 s after its full socket has dropped a segment, which the client must retransmit. That ends early when the client has acknowledged later output and sent more input,
which counts as sent at the previous read. From Linux 6.2 on, the socket can grow again between reads once a pipeline has its results, so only drops during a read count until the next pipeline.

A slow link or the congestion window also holds a close back. A Redis connection is therefore probed for 1.5 round trips plus 105 ms after a read that ends within a command.
If that is the only reason and the probe has no byte, the connection counts as open.

A half-closed socket accepts a probe. For a write from before a stall, the backlog must therefore drain within 100 ms. A stall is a pause of the cache, which notices each of 450 ms and none under 250 ms,
or a ping of its route that gets no frame for a round trip plus 250 ms, unless the leader then changes.

| connection | the byte of a probe |
| --- | --- |
| HTTP | `HTTP/1.1 ` is sent early. |
| Redis protocol | The last 256 bytes of the previous replies are reserved. |
| Redis protocol, before the first reply | `+O`, `:` or an array's length is sent early, unless the write can conflict. A failure then resets the connection. A write with a condition ends its batch, so that its reply serves the next. |

## Failover

A follower campaigns 50 ms after the leader's connection closes, or after 425 ms of silence. Each further member waits 125 ms
longer, and pre-vote keeps a wrong guess from disturbing a working leader. Gateways are connected to every member, so a new leader
announces itself within one network delay. A leader hands over [for its lag or a lack of clients](../caught-up-members.md), when the topology no longer lists it,
and before it stops on `SIGTERM`, `SIGINT` or a requested restart, which it delays by at most 1 s. It also hands over after 3 s in which its timers were three times as late as another member's, plus 2 ms.
A member that was slow only while it led does not take over in that way for a minute, doubling up to 30.

A cache is connected to every gateway, and uses one of its own region unless another is 100 ms faster to the leader. It leaves a killed gateway at
once and a paused one within about 250 ms. After a change of gateway or leader it sends its unanswered batches again, and the source applies each once.
A slow leader causes no resend. A connection is closed only if a ping gets no frame at all for 3 s.

## Overload and bulk feeds

The leader admits to its log what it can commit within 1.4 times its base latency, starting from 2 MiB/s, and holds the rest in one queue for each lane.

| condition | result |
| --- | --- |
| A cache has used its credit: the unused part of the lane's 16 MiB, and at least an equal share. The bulk lane has only its window and what it commits in 200 ms. | Transactions wait on the cache. |
| The [write delay](../../docs/internals/source.md) exceeds 2 ms, or 5 ms without interactive transactions | The leader lowers the rate of bulk transactions, down to 2 MiB/s. |
| It exceeds 5 ms | The leader also lowers that of interactive ones, down to 1.1 times their usual rate, and at least 2 MiB/s. |
| A store's level 0 has over 14 sorted runs, or its memtable outgrows a flush | The leader lowers the rate of bulk transactions, down to 2 MiB/s, well before that store would stop at 40 runs. Every healthy member counts, and replicas as for the write delay. |
| Interactive transactions wait over 60 ms at the leader, and the queue has not drained 250 ms later | Those that have waited too long get `UNAVAILABLE`, until the queue drains. |
| A deadline passes before the transaction enters the log | `UNAVAILABLE` |
| A transaction was sent, and no answer came within 2.4 s | `UNKNOWN` |

Each queue of the write path is bounded:

| resource | limit |
| --- | --- |
| Queued on a cache | 64 MiB a lane, and its credit unanswered |
| Unsent on a connection | 32 MiB |
| Queued on the leader | 64 MiB a lane, and 64 MiB uncommitted |
| Request IDs | 67 M, enough for 670,000 a second |
| Raft log | 256 MiB, and up to 4 GiB while a member catches up; at most 1/16 and 1/4 of the disk |
| Round trip between members | Under 1 s |

## The write delay

Every node measures how long changes and commits wait between their arrival at its host and the start of their processing. The network's delay does not count.
A transaction carries the longest of these to the leader:

- The delay of its cache, its gateway and the leader.
- The upper quartile of each role among that gateway's and the leader's subscribers. A role with only one subscriber there does not count.
- The age of its cache's base stream beyond the lag threshold.

For a transaction of over 128 KiB, it is divided by the number of such parts. Ten times a second the leader takes the median over the caches. Below a lane's target, that lane's limit grows by up to 16 times a second. Above it, the limit falls.
So one slow or dead subscriber slows no write. The *usual rate* is the mean of the last 4 s without a limit. A new leader measures it for 4 s first. An overload
of reads or a lag therefore refuses no write at that rate. A refused write still costs its cache the time to receive and forward it.

## Restart rule

A member cannot see on its disk that the disk is an old copy. Before it acknowledges anything, it therefore records the checksum of its last synced log record in a
*volatile directory*, which survives a process restart but not a reboot. A start from another data directory withdraws this *evidence* from the previous one.
A member whose log does not match it [recovers](../../docs/operate/data.md#recover-a-source-member). `store/consensus/recovery` is that state machine:

| phase | the member | until |
| --- | --- | --- |
| Checking evidence | takes no part in Raft | enough voters for a quorum with it have reported no later [generation](../../docs/internals/source.md) of it |
| Untrusted | copies the log, but counts toward no quorum | it applies its restart nonce, which the leader commits without it; or, if the others have no quorum, it has heard twice from every member |
| Below the floor, after those reports | acknowledges entries, and votes only in higher terms for logs as recent as any that a voter reported | its own log is that recent |
| Trusted | runs plain Raft | |

Its own disk and topology file can predate a growth. So it first waits for dialers: 0.3 s, or with one or two voters 4 s (1 s on loopback). Every member among them
must report, and so must those of any newer topology that they name. `recovery_state` in `/v1/status` then says what the reports allow:

| reports | `recovery_state` | ends with |
| --- | --- | --- |
| Every member is empty, as after the loss of all disks of an outdated topology file | `awaits_init` on the first member by name | `source init`, which writes the first entry |
| One or two voters, none with evidence and not standalone: they can be a minority of a later membership | `awaits_resume` | `source resume` |
| Evidence or a node of another role has a commit that no log has; or a majority has `raft.incomplete`, which exists from a start with an empty, damaged or rolled-back log until the recovery ends | `awaits_newer_directory` | a newer copy, or `declare-lost` |
| Members [conflict](../../docs/internals/source.md#conflicts-between-members) | `awaits_one_history` | emptying one side |
| Otherwise | `awaits_floor` | an election |

A member refuses `init` and `resume` in any other state, and stores neither. The checks below also stop a source after a mistaken one.

A leader takes no write while a node has shown a commit that it lacks. If it still lacks that after a confirmed read index, every member restarts and waits for `declare-lost`, also on restored directories.
A cluster that still has its first members stops in `awaits_one_cluster` when another cluster dials one of them as its own: any node for a sole member, or else a majority of that cluster's members.

## Generations

Evidence on a host that a member has left still matches the directory there. Each recovery therefore takes a higher *generation* number, and ends only once
enough other voters to meet every quorum have stored it in `raft.generations`. A member that learns of a later one restarts into a recovery.
A sole voter has nobody to ask. If it was down for longer than a recovery takes, it waits 1 s for dialers, and then for `source resume` unless it is standalone.

## Lineage

A source that commits on an old disk uses commit indexes again. Each history therefore has an ID, which changes with every term and with the random number of
the process that has proposed an entry. The *lineage* lists the last 512 indexes at which it changed, from the start of the epoch on.

Every stream carries its publisher's lineage before the changes that it covers. Replicas and builders store it with their rows. A subscriber that has another ID at an
index that both have reached takes nothing from that upstream, and shows the ID to the source members. A replica refuses reads meanwhile, and any fill from a cache whose lineage it contradicts. A subscriber from before the lineage's first
index resets. A replica replaces a store from a95a575 or earlier, which has no lineage, with a snapshot. On [PostgreSQL](../../docs/build/postgresql.md#divergence) each snapshot has a random ID.

## Conflicts between members

Two histories can have entries with equal terms and indexes. Members therefore compare their IDs and last committed entries when they connect, and five times a second. Raft gets no message
or snapshot from a process whose history has not been compared in the last 3 s, or that conflicts. A member follows a leader only if that has confirmed that its log holds the member's last committed entry, and no other data at the terms and indexes of its next 256.
After the first such check, a vote for a log that ends in the same term replaces it. A leader that fails the check without having been deposed also conflicts.

| conflict | result |
| --- | --- |
| The later epoch was started only because of a branch, and the other history has grown without it | Both stop, and wait for `one history`. |
| The member of the earlier epoch has a membership that the later one lacks, and no declaration has known of it | Both stop, and wait for `one history`. |
| The epochs differ otherwise | The member of the earlier one sets its log and rows aside. |
| One is a sole voter, and the other has a later membership with other voters | The sole voter stops. A leader of the others starts an epoch. If they are recovering instead, and do not wait for a newer directory, the sole voter sets its history aside, and all wait for `declare-lost`. |
| Both have waited for a newer directory with one history, and one returns with another | The member that still waits sets its history aside. |
| Any other | Each member that meets the conflict stops, and waits for `one history`. No length, term, leader or count of members decides. |

A member that stops for another history or a lost commit first revokes its watermarks. Each subscriber discards every age that it knows, and passes that on, so caches refuse at once. Until it restarts, it takes no earlier watermark from any upstream.
While the member then waits for `a newer data directory`, its answer to each status call repeats the revocation. A member that finds a lost commit during its recovery does the same, except for subscribers whose position is beyond the members' logs.

## Epochs

A recovery that depends on `declare-lost` raises the Raft term to the time in seconds since 1970, times 2^20, or further if a node has shown a higher commit index. That number of seconds is the *epoch*; terms below 2^40 are epoch 0.
If a branch is the only loss that the operator has accepted, a sole voter adds 2^19 to the term, and several voters add 2^18.
Before a member applies the first entry of an epoch, it raises the commit index to the same time in microseconds, or by 2^36 if it is already higher. It then treats the change log
before that index as truncated, so every subscriber resets.

`raft.declarations` holds the last such epoch, and the known members that were absent or no voters at each. Members merge it whenever they compare their histories.
Each membership lists the hashes of all before it, which tell a removed member from one that has joined in another history. A random *join ID* for each added member keeps the hashes of two histories apart.

## Membership

The leader adds each new member as a learner, and promotes it once its responses say that it has recovered, it has answered in the last 250 ms, and it trails the commits
by under 1.5 s. A learner counts toward no commit until its own disk records that its promotion is
committed, so a recovery never waits for a learner's log. If the leader fails before the learner has heard of that commit, the election can need every other voter.

A later member can take the name of a removed one. The latest topology that a member or any of its dialers has decides which address has the name.

## Snapshots

The leader sends at most 128 MiB/s of rows, and between them the entries that it commits meanwhile. The member keeps those in `raft.spool` and applies them after the rows, so a snapshot may take longer than the leader keeps its log. A sender that loses the leadership finishes its transfer, unless the new leader sends four times as fast for 3 s. The member measures that every 18 s.

The spool, and the replaced tables that a sender's snapshots still read, each leave an eighth of the disk available, or half of the free space if under a quarter is free.
Beyond that the newest transfer ends with `the snapshot needs more disk space than is available`, and starts again. Until it has finished, the leader then treats the [write delay](../../docs/internals/source.md) as too long,
which slows bulk transactions to 2 MiB/s. A spool that still overflows is dropped, and the leader's log must hold those entries.

## Storage

Source members and replicas keep each dataset in a *store*: versioned rows in Pebble, a
position (the last applied commit index), and a change log. The log serves subscribers and is also
the write-ahead log. Recent changes are in a *memtable*, a hash index in memory. When it is full, the last version of each key
is written to sorted tables, which Pebble ingests and compacts. A dense range of keys, as from an import, gets tables of its own, which skip level 0. A replica's store is `slots-FIRST-LAST/` in its data directory.

These are the files of format version 1:

Memory is allocated on demand. The following limits are those of one store with the default `storage.cache_memory`. On a small disk, the log and the memtables shrink with it.

| resource | limit |
| --- | --- |
| Change log | 1.25 GiB on disk, which 30,000 writes a second fill in about 5 minutes, and 16 MiB in memory. A subscriber that is further behind needs a snapshot. |
| Row cache | 336 MiB outside the Go heap. It admits each row that is read, and written rows while it has unused memory, except from a segment of over 8 MiB. Written rows of over 256 bytes give way to smaller ones. |
| Block cache | 48 MiB. |
| Key filter | 10.5 MiB of the row cache. This Bloom filter answers reads of absent keys, unless the store starts with over 33 M keys or 5 GiB. |
| Memtable | 48 to 64 MiB. The size differs by directory, so that replicas do not flush together. A second one fills during a flush, and the writer waits if that reaches twice the size. |

A store handles failures as follows:

| event | result |
| --- | --- |
| Process crash | Every applied change is kept, and so is the log. |
| Power loss, torn last record | The store opens at an earlier transaction boundary, no lower than its last sync. |
| A failed sync | The node exits. Its next start copies the files with unsynced records, because Linux does not write their pages again. Without space for that, it evicts the pages. The Raft log does the same. |
| Damaged or missing rows, or loss of synced records that recovery needs | `store is corrupt`. A replica discards the store and fetches a snapshot (`freshpath_replica_rebuilds_total`). |
| Damage in an older log file | Subscribers behind it use another upstream or a snapshot. |
| Full disk | A replica refuses, and resumes from its position once there is space. A source member exits. |
| Any other disk error | The node exits with the error. |
| Another format version | The store refuses to open, and changes no data. |
| A replica's slots change | It fetches the new range beside the old one, which it serves until the new one has caught up. |
