# The PostgreSQL connector

## Problem

Logical decoding gives commits in order, but not what the promises need: it emits commits that no standby
has, it omits DDL, a slot silently skips forward, and after a restore the same LSNs name other commits.

## Who follows the database

| option | cost | outcome |
| --- | --- | --- |
| one active connector, standbys take over its slot | a takeover waits for the slot's release and re-reads WAL from `restart_lsn`; needs an election | not built |
| every connector has a slot and its own snapshot | two snapshots give one row two versions, so a subscriber that switches sees a version change without a write | rejected |
| every connector has a slot; one takes the snapshot and the others copy it | the database decodes once per connector | **chosen** |

With a connector killed under 2,000 reads/s, all of about 10,200 reads in 5 s stayed fresh in each of four
kills, and the oldest answer was 154 ms. An advisory lock decides who may take a snapshot: streaming connectors
hold it shared, so a connector that is cut off from its peers waits instead of replacing their snapshot.

Escalations read the connector's store, never PostgreSQL. A SQL read has no exact LSN, so it could not have a
true as-of, and it would need a second cap.

## The quorum gate

`synchronized_standby_slots` stalls on one dead standby, and polling `pg_stat_replication` needs a privilege and
adds a delay. A heartbeat committed with `synchronous_commit = on` proves the same: when it returns without a
warning, the standbys have all earlier WAL. So the heartbeat is both watermark and gate, and a decoded change
brings the next one forward. The price is that `synchronous_standby_names` itself must be a majority. `*` is
refused, because it matches the connector's own WAL sender.

Removing the gate, or ignoring the warning of a cancelled wait, each failed `TestNothingIsPublishedWithoutQuorum`,
but only at its last assertion: it cancelled the wait before the doomed rows were decoded. It now waits first.

## Divergence

- *Compare timelines and the WAL's end.* Misses a restored file copy that has since written more WAL.
- *Compare the LSN of the last commit.* Idle histories consist of equal heartbeats, which can align.
- **Replay the last commit, and compare LSN, transaction ID and time.** The slot is confirmed only up to the start of
  that commit. Disabling the comparison failed `TestLaggingConnectorDetectsDivergence`.

A connector that lags can be on both histories while a peer has published the lost one, so it also expects its
peers' last commits. At first it expected only those of the reachable peers. Four tests on real servers then
resumed on the wrong history: a restore with the peer down, the same after two lost reloads, a peer with an old
disk, and the promotion of the wrong standby.

| option | outcome |
| --- | --- |
| fork points in every stream | Touches every role, and a file copy keeps the timeline, so there is no fork point to send. Not built. |
| the connector checks each subscriber's index | A cache that is ahead of its replica never reaches a connector. Not built. |
| wait for every connector | The loss of a region with the primary and one connector would need an operator. Rejected. |
| **on each new run of a server, every connector reports, or a reload follows** | Chosen. A restart with all connectors up recovers in 260 ms, as before. One with a connector down costs 4 s and a reload. |

A report counts only from a node that has issued a watermark since it booted, since the Store is synced after publication, and
that no longer streams. The verified start time is in the database: a restore of files rolls it back,
but also changes the start time. Until the stream has shown the peers' commits, the
connector serves nothing that it applies. `get_floor` waits for the verification: after a restore it returned
24,924,673, which the lost commit at 25,681,224 satisfied.

### Rollback to a memory snapshot

The start time was the wrong evidence: a virtual machine's memory snapshot restores it together with the stored
copy. With the publisher down, a lagging connector resumed on the new branch at the old offset
(`TestMemoryRollbackIsDetected`, which restores the files and then sets the stored start time). No value on the server
can help, so every new session now distrusts it.

| option | outcome |
| --- | --- |
| every session needs every report | One connector's restart during another's outage would reload the fleet. Rejected. |
| trust the advisory lock of a streaming peer | The snapshot restores the peer's backend and its lock. Rejected. |
| ask a streaming peer over the network | It may not have noticed the rollback yet, and a connector that is cut off from its peers could not resume. Rejected. |
| **a challenge in the state row, which any verified session answers** | Chosen. It needs no new column, and blocks `get_floor` too. |

The evidence is an unbroken TCP connection. That survives a rollback only if it was silent since the snapshot, so a
session ends after 7 s without contact. The first load raises the offset as well, since a rollback can reach back before it.
The snapshot also restores the clock on which the ceiling depends, so a reload uses the connector's if that is later.

The price is a reload when all connectors lose their connections while one is down, which a cut-off primary did not
cause before. A restart of all connectors would have reloaded too, so each writes its last commit to the volatile
directory before it publishes. That also spares the reload when a connector restarts during a database outage.

### Recovery

Recovery reuses what subscribers already do for a truncated log, so a new snapshot's index must exceed everything
published. Adding 2^40 to the stored offset does not ensure that: the restore rolls the offset back, and the lost branch
may have added the same step. Epochs that are unique to a connector are not ordered. An index derived from the
time alone passes 2^53 in about a year at a rate that bounds the WAL, and `price_version` is a JSON number. The stored
ceiling grows at that rate only while no connector lowers it. No branch raises it faster than the clock does, so the
ceiling of a restored row is above that of every branch that started from it.

## DDL

[postgres-table-isolation.md](postgres-table-isolation.md) has since replaced the single hash, and the next section.

Relation messages arrive only with the next row, and never for a rewrite, an enum rename or a table swap. An event
trigger needs a superuser. Each heartbeat instead hashes the `xmin` of the catalog rows that matter, which also
catches a change that was undone. `relfilenode` is left out, or `TRUNCATE` and `VACUUM FULL` would reload.

A review found five wrong answers here. Each had a failing test before its fix, but for the primary key.

| wrong answer | fix |
| --- | --- |
| A heartbeat hashed the catalog in a snapshot from before a DDL commit, and committed after it, which satisfied a later floor. | The hash follows the commit, in the same round trip, and `get_floor` adds 1. |
| The rows of a DDL transaction were published while it still waited for its standby, invisible to the hash. | Changes wait for a heartbeat whose snapshot sees their transaction. Waiting only after a relation message was tried first; it misses rows that precede the DDL. |
| A rewrite for an unmapped column, just after the slot's snapshot, left the table empty for good. | The snapshot locks every table first, and compares `relfilenode`. |
| A replica identity that was changed and restored hid a key update. | Relation messages must flag every key column. |
| A primary key that was dropped and added again let two rows share a key. | The hash includes the constraint's OID. |

With these fixes, commit to visible went from 5.5-6.3 to 7.0-7.2 ms at p50, and a read of one's own write from 6.6-7.3 to
8.1-8.7 ms, in three runs each. They were not timed one by one.

## The mapping is not live

The first version followed the stored configuration. That deadlocks: renaming a table stops the stream, and the
corrected settings travel in the stream. Source nodes now read the section from their file.

## The setup script

It first printed `ALTER PUBLICATION ... ADD TABLE` before the replica identity. Between the two, PostgreSQL
rejects the application's updates of that table. The order is now reversed, and the script stops at an error.

Following the manual with a new role showed two more faults. `to_regclass` raises an error without `USAGE` on the schema,
which the test had granted beforehand. And slot names are unique in the server, not in the database.

## Testing

SQL does not return a commit's LSN, which the history checker needs. Reading it back through freshpath would let
the connector judge itself, so the load generator decodes a slot of its own.

Two early long runs failed while other work held the machine at a load average near 1,000: one did not recover
within 60 s, and in the other 14 reads returned over 100 ms after their ages were measured. At top priority both pass.

The first benchmark ran each source's writers only during its own turn. Reads on PostgreSQL were then 10-13% slower at
p50 and 21-26% at p99, with three PostgreSQL servers and pgbench on the same cores. With one row per transaction, 64
pgbench clients reached only 21,000-22,200 commits/s. Both sets of writers now always run, and pgbench has 160 clients.
That closed the gap at p50 (0-6%), but not at p99 (22-57%, on a busy machine). On a quiet machine
the gap at p99 was 9-69% before the fixes above and 17-19% after. The guess that changes arrive in bursts, one for each heartbeat,
does not explain it: at 300 changed rows/s it was still 17-21%. Paths without writes had the same gap. With
caches warmed for 10 s (3% misses, not 10%) and runs of 10 s, the ratio was 0.87-1.32 in 15 runs, with a median of 0.99.
Nine interleaved windows of 1 s gave 1.06 without writers, 1.13 with them, and 1.04 with the probes too. The two highest ratios came in runs
with a commit stall of 90-115 ms, whose backlog arrives at once. Other layers changed meanwhile, so the warm-up need not be the only cause.

Commit to visible had a p99 of 38-119 ms before those fixes, and 109-171 ms and 36-47 ms in two series after them. The guess
was that the Store's sync blocks the stream. A trace of every step above 45 ms showed no sync and no apply, but
heartbeats of 120-170 ms on all three connectors at once, so the delay is in PostgreSQL's commit. It also occurred with the sync disabled.

## Latency by stage

That conclusion was incomplete. A heartbeat is normally decoded after 2.2 ms, acknowledged after 3.5 ms and published
after 5 ms. The histograms of these stages show two tails:

- The commit stalls for 25-115 ms every 4.3 s, on all connectors. New WAL segments are the likely cause: with
  `wal_init_zero = off`, no heartbeat took over 32 ms in three runs, against 0-6. The p99 stayed at 96-120 ms.
- One connector at a time decodes up to 340 ms late, while commits are fast. No apply took over 25 ms, and TCP had no
  timeout or zero window. The WAL sender waited for nothing: its system time rose from 28% to 70%, its time in the run
  queue from 2% to 16%, and its user time fell. On another machine of the same kind, eight runs gave 18-26 ms.

The guess was that waking the connector for each row is what costs the sender. `batchingConn` therefore polls a busy socket
each millisecond, with `SO_RCVLOWAT` raised. The guess was wrong, but the polling stays for its CPU time. Three alternating runs each:

| | waiting | polling |
| --- | --- | --- |
| cores of one connector | 0.54 | 0.39-0.43 |
| commit to visible, p50 | 6.3-7.2 ms | 6.8-6.9 ms |
| commit to visible, p99 | 25, 32, 329 ms | 16, 76, 342 ms |

Not yet tested: the kernel's congestion control was BBR, which paces packets with timers. The next step is to compare it with
`cubic`, through `congctl` on the loopback route of a network namespace.

With one row per transaction, a heartbeat is acknowledged after 8 ms but published after 30 ms, with the connector at 0.4 cores
and its WAL sender at 0.5. The likely cause is the DDL check: a heartbeat waits until the slowest of about 170 earlier commits is
visible, and their p99 is 26 ms. With asynchronous writers it is published after 5 ms. These runs preceded the polling.

## Rules after a new connection

Nothing on a server shows that it was restored: only a connector that published a lost commit knows of it. So after each new connection, a connector
publishes and confirms nothing until one of these holds:

1. Another connector has stayed connected. This takes one heartbeat.
2. Every source node reports its last published commit, and the stream repeats each. A connector keeps that commit in `/dev/shm`, so it cannot report after a reboot or in a new container.
3. A snapshot has replaced every index.

A snapshot starts at a *ceiling* above every index of a lost branch. The ceiling is 2^40 above the index, and grows with the wall clock during an outage. Indexes stay below 2^53,
where JSON numbers are exact, for at least 400 days, and for about 8,000 snapshots, less 20 for each day of outage or of a backup's age before one.
Each snapshot also has a random lineage. A node with another one causes a further snapshot within 10 s of a load, and later
a refusal of the server until it is accepted.

- One rollback is assumed not to happen: a memory snapshot that is both taken and restored within 7 s, while one
  connector exchanges no packet with the server, and every connector that published in those seconds then becomes
  unreachable. That connector receives the same bytes as if nothing had been rolled back.
- If the connectors that published a lost branch are unreachable, the ceiling relies on the wall clock: the later of the
  server's and the loading connector's must not be behind that of the lost branch by more than an hour, or at all within
  an hour of a load. A connector's clock counts for at most 7 days beyond the server's. Otherwise a node with the lost rows can satisfy a new floor until it reaches a connector. Budgets still hold.
