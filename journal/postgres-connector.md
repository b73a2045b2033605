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
peers' last commits. The complete answer is to carry fork points in every stream, so that each layer rejects a
position inside a lost range. That touches every role, and is not built; docs/postgresql.md states the remaining case.

Recovery reuses what subscribers already do for a truncated log. Each new snapshot adds 2^40 to an offset in the
database, so its index is above everything published, even after a restore. Putting an epoch into the top bits
would do the same, but would pass 2^53 at once, and `price_version` is a JSON number.

## DDL

Relation messages arrive only with the next row, and never for a rewrite, an enum rename or a table swap. An event
trigger needs a superuser. Each heartbeat instead hashes the `xmin` of the catalog rows that matter, which also
catches a change that was undone. `relfilenode` is left out, or `TRUNCATE` and `VACUUM FULL` would reload.

## The mapping is not live

The first version followed the stored configuration. That deadlocks: renaming a table stops the stream, and the
corrected settings travel in the stream. Source nodes now read the section from their file.

## The setup script

It first printed `ALTER PUBLICATION ... ADD TABLE` before the replica identity. Between the two, PostgreSQL
rejects the application's updates of that table. The order is now reversed, and the script stops at an error.

## Testing

SQL does not return a commit's LSN, which the history checker needs. Reading it back through freshpath would let
the connector judge itself, so the load generator decodes a slot of its own.

Two early long runs failed while other work held the machine at a load average near 1,000: one did not recover
within 60 s, and in the other 14 reads returned over 100 ms after their ages were measured. At top priority both pass.

The first benchmark ran each source's writers only during its own turn. Reads on PostgreSQL were then 10-13% slower at
p50 and 21-26% at p99, with three PostgreSQL servers and pgbench on the same cores. With one row per transaction, 64
pgbench clients reached only 21,000-22,200 commits/s. Both sets of writers now always run, and pgbench has 160 clients.
That closed the gap at p50 (0-6%), but not at p99 (22-57%, on a busy machine). The cause of the tail is not known. One
guess is that changes arrive in bursts, one for each heartbeat, so that more reads wait for their floor. On a quiet machine
the first benchmark measured 29,848-30,160 rows/s and a commit-to-visible p99 of 9-19 ms (13-49 ms with one row per transaction).
