# Complete release notes

The [changelog](../CHANGELOG.md) has the upgrade steps and the main changes. This file lists every change of each release, as it was then.

## After cd0fa5f

### Additions

- `freshpath verify` audits the answers of a live cluster against its source, views included.
- Ranges: pages of the rows with a prefix, through `FRANGE`, HTTP, `freshpath range` and the three clients. They need `cluster finalize`, as do watches of prefixes.
- Views with `order_by` are indexes that are read in pages. They need `cluster finalize`.
- A view past about 256 MiB, or one that does not fit in `builder.max_memory`, moves to disk. It restarts at once, but its changes
  take more CPU time: check the disks and cores of builders with such views. A rollback backfills it.
- Watches of keys and prefixes, as server-sent events and in the Go, Python and TypeScript clients. Their watermarks bound silence. `client.Replicate` keeps prefixes in a Go process.
- Caches export histograms of served age and latency by path, and keep a slow log. The clients can trace reads with OpenTelemetry.
- A Helm chart replaces `deploy/kubernetes.yaml`. Its nodes have other names, so move a cluster by backup and restore.
- With `node --shutdown-delay`, a cache sends its clients away before it stops. `topology generate` warns of a region with one cache.
- The Python package has `AsyncClient`, for `redis.asyncio`.
- With the embedded source, a cache restarts from up to 256 MiB of rows that it keeps in its data directory.
- Upgrades without a stop, which can be rolled back until `freshpath cluster finalize`.
  `status` shows the versions in use, and `cluster restart` checks the executable before a node stops.
- A cluster with gateways needs no head replicas, and `topology generate` and a new `cluster up` give it none. An existing one can drop them without a stop.
- A lightly loaded node runs on one scheduler thread. With three source members, ages in the followers' regions are one round trip lower.
- A cache with many lightly loaded connections serves them every 0.5 ms. `cache.coalescing_delay: 0` restores the lower median latency.
- A cache that starts or catches up passes reads to a current one, and loads its hot keys after a start, a join or a split. A change of `cache.max_memory` keeps the entries.
- Streams leave a slow gateway or a bandwidth limit before they lag, a slow leader hands over, and bulk writes yield to compactions.
  In a cut-off region, a floor from elsewhere delays a Redis pipeline once by under 500 ms, instead of by 2 s each time.
- Health checks fail on a cache that is cut off.
- `FCOMMIT JSONERRORS` and HTTP writes state the outcome of a failed commit in fields.
- `freshpath load --client-count` uses several independent clients in each region, and `--dir` takes `--region`. With `--region-delay`, clients pay a local cluster's round trips to other regions.
- The Go client's `SendImmediately` trades CPU time for latency.
- `freshpath fault slow` lets nodes run for only a fraction of the time.
- `postgres check` names the parameters and roles of RDS, Aurora and Cloud SQL, where its SQL needs no superuser.

### Changes

- Reads leave a slow cache for its sibling or another region before any is refused. An overload sheds the loosest budgets first, and
  **`weight` now also overrides that order**: review any that you have set.
- The Go client connects to its region in `Dial`, and to other regions only when needed. A client of under 200 requests/s learns new routes later, within 20 s.
- Caches hold every row of their most read hash tags, within the same `cache.max_memory`. Those reads never wait for a replica.
- On PostgreSQL, `ADD COLUMN` and a dropped or detached partition reload nothing. During a reload, or a transaction above `max_transaction_size`, a table
  keeps its last as-of and ages instead of being refused. Loads are faster, and a new partition with rows is loaded alone.
- `freshpath config plan` prints what `config apply` would load, rebuild or refuse. A changed view, or a mapping with other columns, is built beside the present one, and `config apply` waits for such a view.
- A view with joins evaluates no row for a change of fields that it does not read.
- `postgres check` finds a pooler in transaction mode and tries a load of each table. `status` names a standby that holds the stream back, and `max_slot_wal_keep_size = -1` no longer stops connectors.
- `cluster restart` takes one node of each shard at a time. `--parallel 1` restores the earlier pace.
- Idle nodes use about half the processor time. Ages are up to 80 ms higher while no reader has a budget under 1 s.
- A request of a lightly loaded connection costs a cache less, and idle connections hold no buffers. Clients that never read cannot exceed the memory of replies with pipelines.
- An HTTP batch fetches an answer again if it aged while other keys were fetched. `FGET` and `FMGET` keep a degraded answer if such a repeat fails.
- `config apply` and `credential revoke` say for how long a change is pending on unconfirmed nodes, and succeed if that time passes within `--timeout`.
- A cache that starts or changes its upstream during a source outage counts from its own last watermark. Without one it labels on degrade paths, and refuses elsewhere.

### Fixes

- A Go client that is short of processor time no longer ejects its caches, dials every region, or makes idle caches shed reads. The clients of a lost region spread over all others.
- Views compare, join, group and sort columns and key parts as SQL does. A sort on a collated column migrates to that language; `collate: bytes` keeps the old order.
  Text computed from a key part, such as `lower(code)`, has no escapes, and `<day>` in a view's key `<day>-<id>` is the whole date. The result of `??`, `?:`, `min` and `max` has one type and spelling,
  so `id ?? 0` is the number 7 instead of `"7"`. `status` names each optional member that no row has.
- After a conflict with a deleted key, a Python or TypeScript session reads the delete.
- On PostgreSQL, `load` runs read-only or fails at once. A release archive has every file that the manual links to.
- The Python client raises `InvalidError` with the name of an argument of the wrong type, such as a `bytes` secret.
- Empty members start no second cluster, one or two members on old disks serve no old history, and members that reuse names replace no unknown history. Each lost writes.
- A node that lacks a change of the settings stops serving when its old limits end, even if it still gets the change stream.
- The freeze of an upstream's clocks gives no fresh answer, whatever the wall clocks say.
- `import` reads feeds without quoting, and skips the repeated header of concatenated files. A stray quote could merge rows silently. A file that has two readings now needs `--quotes`.
- On PostgreSQL, a pooler that drops startup parameters changes no value, a row filter that a partition had briefly reloads its table, and a table's index functions
  do not run as the connector. To repair values that the first two have already made wrong, drop the table from the publication and add it again.
- A running or resumed `import` fails if the source has lost any of its rows.
- A cluster that receives a backup never answers its keys as absent.
- Connectors survive a promotion just after the setup on PostgreSQL 17, and read a rotated password file or certificate. `status` waits once for paused nodes, instead of for each in turn.
- `config apply`, and `cluster up --config` on an existing cluster, refuse a file that is empty or has only comments. `{}` resets every field.

## Commit cd0fa5f

This release only fixes bugs. journal/bugs has the cause, the test and the cost of each.

### Changed

- **Commits.** A Go `Commit` that is canceled, or loses its connection, first waits for its attempt's reply, or else until its deadline.
  A Python or TypeScript commit ends after 5 s, plus 1 s for every 64 KiB in flight, up to 15 s. After 2.75 s of silence it also tries another cache, and one that is interrupted raises at that timeout. A failed `FDESCRIBE` raises `UnknownOutcomeError` too, in place of the Redis library's error. A repeat of a request ID that was first sent over 90 s ago is refused with `ErrRepeatExpired` or `RepeatExpiredError`.
- A Redis or HTTP write to a key that another cache has just changed takes at least one more round trip to the leader, as do the writes behind it. A connection of which 4 KiB have waited 2 s commits nothing more, and is closed.
  A client that half-closes before its replies gets `UNAVAILABLE` for a write whose key another connection changes while it is in flight, that meets a change of leader, or that follows 2 s of silence.
  A Redis pipeline that exceeds the cache's socket is probed, which can delay the end of a reply, and reset the connection if its first write fails. Its overtaken writes can get `UNAVAILABLE` after a stall of the cache or of its link to the source.
  While stock clients write one key through several caches, the writes of those caches can wait for a round trip to the most distant one.
- **Starts.** A cache that starts on a rebooted or new host, or off Linux, refuses until it has heard from the source, directly or through its upstreams. A process that restarts
  on the same host needs only another node; every role uses `/dev/shm` for that. A source of one or two members takes 4 s longer for its first start and after a reboot, or 1 s on loopback.
- A commit of a source of one member waits for two syncs, and a restart of its process takes up to 1 s longer. Such a source stops if a node of another cluster lists its name and address among several members.
- A node exits if its seeds are of another cluster than its data directory, or if that directory has been secured and `--identity-dir` is missing.
- **Recovery.** One that depends on `source declare-lost` starts an epoch: commit indexes jump to microseconds since 1970, and every other node resets by itself. A source whose majority
  is empty, damaged or rolled back, or that is behind another node, waits for that command. A working voter cannot be removed while another is down, even with `--force`.
- **Settings.** Each `config apply` stores a new version. On PostgreSQL, and after a restore or an epoch, versions are commit indexes. Settings take at most 48 MiB of JSON.
  A node that cannot save new settings uses them, and confirms once it has saved them. `config apply` takes 2.2 s longer. A node that it or `credential revoke` reaches, but that is cut off
  from the cluster and lacks a stricter change, serves no client until it has that. Neither does a node that cannot parse the configuration.
  Both commands also notify removed nodes that still run, and wait 3 s for a silent address of one. A change or a restore from a token takes 2 to 4 s longer while a node is silent, because the leader first asks all other nodes whether they have revoked it.
  A node of a secured cluster that awaits its settings, as after a reboot during an outage of the source, answers a token's request for status or metrics with 503 and the reason.
- **PostgreSQL.** Connectors probe each host of the URL, which takes one more connection, renewed every second, and adds up to 50 ms to ages beside nearby standbys. A server whose `synchronous_standby_names`
  was cleared, or a backup from before a failover, is refused until it is accepted with the statement that `waiting_for` names. A server without a quorum is refused while another primary runs.
  `postgres check` prints SQL that could stop standbys, commits or other subscribers as a comment. `get_floor` waits for a connector's next heartbeat, for at most 5 s, unless none is connected.
- **Limits.** Large requests of all protocols share 1 GiB on a cache. Source members hold at most 64 MiB for reads, and replicas, builders and gateways 256 MiB; past that, a read above
  128 KiB is refused as `overloaded`. The windows of all views on a cache share one limit. A cache or a builder on a small host or container uses less than its limits. After a change of over 131,072 rows of a view, caches drop that view's entries.
- A backup also holds the rows of tables that no path lists. An export fails if a PostgreSQL table or row would be refused. From a rebooted node of a secured cluster
  that has not reached the source, both need `--identity-dir`, as do a restart and `source declare-lost`.
- A tracked read gets an invalidation of its keys before and after its reply. `Cache-Control` has `stale-while-revalidate=0, stale-if-error=0`. `FMGET` takes `PATHS version` and `WITHMAXSTALE`, and `WROTE` takes `@PATH`.
- `FMGET` and `FCOMMIT` take `TEXTINDEXES`. The TypeScript client returns an index from 2^53 as a `bigint`, where it threw `RangeError`.

#### Views with other results

The default views change only for a row whose `aisle` or `sku` is an object or an array, and for text that is not UTF-8.

| definition | now |
| --- | --- |
| a stored expression that starts with an unquoted `! ` | It is negated. |
| a `key` whose placeholder fails, is an object or an array, or needs a failed column of the view below | Every key that the row could have is refused, as are the views above. The row was left out. |
| a projection in which two rows give different values for one key | The key is refused. For the lowest input key, use `top: {limit: 1}`, which gives an array. |
| a `from` pattern that ends with text | The last part ends at the first occurrence of that text, unless the input's mapping or `key` ends the same way. |
| member access or a slice on null, or an index out of range | It is null on every path. |
| slices, indexes, `first`, `last`, `indexOf` and `lastIndexOf` of strings | They count characters. A predicate over a string fails. |
| `top`, `min`, `max` and placeholders of numbers with over 18 fraction digits | Every digit counts. |
| `sum` of such numbers | The sum is rounded, where each term was truncated. |
| a field of an object that has its name twice | The last counts. |
| a value or key part that is not UTF-8 | Its bytes are kept in place of U+FFFD. |
| an operator or a placeholder on half a surrogate pair; a row that takes over 64 million steps | The row is refused. |
| an `aggregate` or `top` in which two groups have one key, as `a:b` with `c` and `a` with `b:c` | The key is refused. The groups were merged. |
| on PostgreSQL, a join on a boolean, a timestamp, a number with a scale, or text with `%` or a separator | It finds its row. No key changes. |
| on PostgreSQL, a key part with escapes beside a field in `??`, `?:`, a comparison or a function | The part is decoded, so the group `a%3Ab` of `<row.name ?? code>` is now `a:b`. |
| on PostgreSQL, a `from` pattern without the braces of a hash tag whose value contains the separator | One placeholder holds the whole tag, such as `{a:b}`. To split it, write `{<first>:<second>}`. |
| on PostgreSQL, a joined placeholder that slices a key part with escapes | The slice can count the characters of the value: `18:30` is then `start[0:5]`, where it was `start[0:7]`. An escape in a constant stands for its character, as before. |
| on PostgreSQL, the order of a key part with escapes, or `contains`, `startsWith`, `endsWith`, `hasPrefix`, `hasSuffix` or `matches` on it | Its value counts, so `a%3Ab` follows `a0` and matches `^a:`. A pattern with an escape gets the encoded text, as before. One with another `%` refuses the row if the two results differ. |
| on PostgreSQL, `top`, `min` and `max` of a group with a number and the string `-Infinity` | That string is the lowest value. It followed the numbers. |
| on PostgreSQL, `<`, `<=`, `>`, `>=` or the functions `min` and `max` on a column with the text of a `timetz` | The row is refused if the offsets give the values another order than their texts. `string()` compares the texts. |

### Fixed

- **Durability.** Acknowledged writes were lost after a failed sync, a full disk, a flipped bit in a MANIFEST, an old or empty disk in a source that had grown, or a member's return to
  its previous directory. After `source declare-lost`, new writes did not reach the caches, a view without builders kept its lost rows, and the lost history could return. A sole member dropped a damaged last record.
  Replicas and builders continued in another history once a source on an old disk had passed their index. Members could follow a leader of another history; now they stop and wait for `one history`.
  A second cluster of several empty members kept serving after the majority of the first had reached it, and could stop that majority.
  Removed members could start a second cluster with an empty member that was receiving a snapshot.
  Members that were restored twice from outdated copies replaced the history of the majority, and of the replicas, without `declare-lost`. With it, they also replaced that of members which they did not know. Five members about 400 ms apart could stay without a leader.
- **Membership.** A leader promoted a learner that had not recovered, and never a distant one under load. A replacement forgot `--replaces`, removed a later node of that name, or stayed
  `joining` after a split. A removal after a move to new addresses stopped the source. `cluster up` revived a removed member, and one could report for a successor with its name. New members, and one with a slow disk, could exceed `max_rate`.
  A member's snapshot could start again without end, under a feed or across changes of leader.
- **Late writes.** A failed or canceled commit of any of the three clients, an interrupted `import`, the tail of a pipeline, or a library's first attempt could overwrite a later write.
  A repeat could commit twice, and three errors could report a commit that was written. A `restore` could undo acknowledged deletes, or succeed without the rows that a rollback of the source had lost.
- **PostgreSQL rows.** Rolled-back savepoints were served. So were stale rows after a data-only restore, a table swap, a restore of an older mapping, a row filter on a partition, the renaming of a new enum label or a reverted type change during a snapshot,
  the upgrade from 0b00a3f, or from a deposed primary, also one whose address had moved to a restored dump or an earlier timeline,
  or whose successor was behind another address of its host name. After a restore with wrong clocks, nodes kept the lost rows, and after a rollback to a memory snapshot those satisfied new floors.
  A read-only role could forge rows, and a function in `public` could run with the connector's privileges. One in an index could write with them.
- **PostgreSQL availability.** The setup script could block every commit, pause the standbys or stop another subscriber, and a reload could deadlock a migration. One row, partition
  or warning could stop every connector. Distant connectors never loaded. A second cluster on the database, or a full or emptied `/dev/shm`, stopped the connectors, as did a connection that stalled in a snapshot or a reload.
  A failback replayed all WAL since the switchover, and DDL on a distant database refused other tables. Connectors never replaced a slot whose WAL was missing, as after `pg_resetwal`.
- **Settings.** A read could mix two definitions of a view, for its access check too, or use a looser budget on another cache or in the Go local cache. Settings could move back after
  a wipe, behind a full gateway, after a restore, or through a delayed `config apply`. A node on an old disk gave a revoked token its admin access, and a change of credentials just after a restore of PostgreSQL made one valid again.
  Python and TypeScript could return a late reply as degraded under a `max_stale` that had been replaced.
  A removed or moved cache that was cut off got no notice of a tighter budget or a revocation.
- **Sessions** went backwards after an `MGET` over several paths, a moved table or renamed path, a `RaiseFloor` on an idle client, a rotation of `Secrets`, or a cookie above 4 KiB.
  A Python or TypeScript session missed its own commit in a table that had become a view.
  The storefront kept a session that was refused as `invalid_floor`; `Session.Reset` ends one.
- **Ages.** node-redis with `clientSideCache`, and Varnish with its defaults, served past the budget. So did a later, looser `WithBudget`, a cache that moved to a frozen upstream or restarted below one, and one whose own clocks had been frozen.
  On macOS, ages omitted sleep. A new cluster answered 304 to the `ETag` of an earlier one.
- **Views** left out inputs whose group could not be computed, picked a winner between rows with one key, and missed joined PostgreSQL rows. The expressions above gave wrong results.
  An expression or a backfill could run without end, and a fan-out could exceed `builder.max_memory` or stall a cache's base tables.
- **Limits and access.** Large values, computed rows and large requests could take caches and source members out of memory, and closed connections could take all descriptors. Hundreds of large Go or HTTP requests failed the writes of other clients.
  A revoked token kept its export, and none could be revoked while the source was down; `credential revoke --identity-dir` now can. Oversized settings kept a cluster from starting. Logs of a secured cluster were readable by every user.
- **Tools.** A backup could lack a table, or with `--allow-stale` the rows of a waiting member or a drained head. `--allow-stale` now fails while the members wait for `one history`, and names the nodes that have not answered. A source that was rolled back into its restore served a part of the backup, and refused every write.
  `--dir` could reach another cluster on the same ports. `import`, HTTP and the command line replaced bytes, and `import` could write unchecked rows. `import --resume` skipped rows that the source had lost; it now fails, as does an import that runs across a `declare-lost`.
  `--dir` tried only 16 nodes. `cluster up` reverted a topology change that joined members had stored while it was stopped, and dropped those members after a planned one had lost its disk.
  Its new ports did not reach a joined leader, and it panicked without a planned cache. With changed flags it now waits while a joined majority is silent.
  `cluster restart` kept an old executable behind a link, and stopped without the source or at an idle builder. A split could give slots to a dead cache. An interrupted removal or
  revocation could not be run again. `status` contradicted what clients got. The storefront accepted any amount for a deleted price.
  While a view's builders were down, caches could not join or restart, and the last running one could be drained. `cluster host` did not start on a full disk, and
  the systemd unit stopped every node when the kernel killed one; install the new unit. `cluster up` did not start with a blocked table or a dropped view.
  Two concurrent drains could give up the last working caches. `status` omitted the refusals of the front ends. `freshpath check` accepted a wrong version of a card, and a read that returned up to 100 ms past its budget.
- **Refusals.** A cache that every member throttled never caught up. While the replicas lagged, one hot key with large values got the misses of all others refused. After a shortage of bypass bandwidth, idle members turned away for 9 s a cache without a replica.
  A secured region 700 ms from the source never became ready. Python and TypeScript commits could stay on a silent cache.

## Commit a95a575

### Added

- **P6 snapshot:** the keys of a table in one read have one as-of, as do the base-table keys of an `MGET`, `EXISTS` or `MULTI`. An option of every client extends this to the whole read.
- **Gateways** keep the source's load independent of the fleet's size. Regions of more than 12 nodes get them by default.
- **Refusal codes** on every interface.
- **Computed views:** a cache computes a join on one hash tag, such as `card`, from its own entries, so it needs no builder.
- **Admission and deadlines:** under a growing queue a node serves the newest reads first, and refuses late ones if the queue keeps growing. The leader admits commits by credit, and expired
  requests are dropped. Hedges and retries share a budget of a tenth of the requests. The Go client refuses at once on a connection whose replies nearly all take 1 s.
- PostgreSQL: partitioned tables, stored generated columns and `hstore`. Mappings change through `config apply`. DDL or an oversized transaction reloads only its own table,
  and a bad row refuses only its key. `RaiseFloor` covers views on other paths.
- `status`, `explain` and the status page show what clients get on each path, and since when. The page needs JavaScript, and says when it is not live. There are eight new alerts.
- `builder.max_memory`, and a limit of 256 MiB on a cache's unsent replies.
- Nine scenarios for gateways, overload, many clients and load near capacity. `random` now has gateways; its earlier form is `random-no-gateways`.
- `load` and `timeline` report goodput, latency by outcome, the generator's own lateness, and the recovery from an outage.

### Changed

- A cache follows a gateway or, within `max_bypass_bandwidth`, a source member. It always keeps a window of the changes that its replicas lack. Per-path windows, hash streams, relays and tickets are gone.
  `max_bypass_bandwidth` and `freshpath_source_bypass_bytes_total` now cover the direct streams of a cluster without gateways, which flow in health too.
- An overloaded source answers `UNAVAILABLE` after about 60 ms of queueing, which the Go client does not retry. Between regions, the leader groups commits for up to 16 ms instead of 4 ms.
- A transaction that follows an unanswered bulk one on its connection is bulk too. The Go client spreads bulk transactions over its region's caches.
- The leader limits writes to the rate that caches, replicas and builders can apply. Bulk writes give way first, so an import on saturated cores is slower. Ordinary writes above their
  usual rate can get `UNAVAILABLE`, where reads were refused before.
- An escalated read is answered whole or refused. One with more keys than `max_rate` divided by the number of members is always refused.
- A view row that cannot be evaluated is refused with `row_failed` instead of being left out. Arithmetic is exact, division by zero always fails, and `type(2.0)` is `int`.
  A view is served at its previous as-of during a large change. Other sessions see a busy view's changes up to 120 ms later.
- The Go client adapts its batching, diverts reads from a slow cache, and signs the session cookie. An idle one sends no keepalives.
- `CLUSTER SLOTS`, `SHARDS` and `NODES` omit a dead or stale cache within 3 s, and stock clients leave a removed cache before it stops.
  `topology drain` and `remove` wait up to 65 s for go-redis and rueidis.
- Caches evict by hits per byte, so large values that are seldom read miss more often. The row cache has seven eighths of `storage.cache_memory`, and stores reach that limit sooner.
- At 180,000 requests/s, the Betterfield mix takes 6.6 cores instead of 12.1. Builders apply a large transaction on all their cores, and a PostgreSQL connector decodes one in half the CPU time.
- A snapshot may take longer than the upstream keeps its log. One that would fill a disk ends with an error.
- HTTP reads cost less CPU. The Redis protocol has no event loops, so single `GET`s on 10,000 busy connections a core are slower, as are reads of uniform keys, by 12-21%.
  A cache serves 20-34% fewer resident keys per CPU second to `GetMany`.
- `cluster up` and `cluster host` divide a machine's cores among its nodes.
- Cache metrics: `freshpath_cache_bypass_*` are gone. `freshpath_cache_window_bytes`, `_window_truncations_total`, `_repeated_snapshots_total` and `_degraded_total` are new.
  `_refusals_total` has the label `code`, and the kinds of fetches are `fill`, `inputs` and `source`.
- Other metrics: `freshpath_source_escalations_total` has no `path="bypass"`, `freshpath_forwarding_transactions_total` has the outcome `expired`, and
  `freshpath_forwarding_queued_bytes` includes sent transactions. `freshpath_node_deferred_reads_total` is new.

### Fixed

- A write that a paused cache, link or leader held back could overwrite a later one. It now takes its position in the commit order within 2 s of reaching the cache's host, or never.
- A different transaction with a used request ID was acknowledged and not written. It is now an error, except for IDs from the minute before the upgrade.
- A slow leader made caches reconnect and resend everything, so writes did not recover from a stall.
- The source could stay without a leader after a member's removal, and a member with an empty or old disk caused an election.
- PostgreSQL changes were missed with `publish_via_partition_root`, a publication change or `DETACH` that waits for a standby, keys swapped under a replaced identity, and renamed
  labels in a range. `postgres check` could print SQL that made writes fail, and a new cluster adopted the settings of an earlier one.
- A subscriber took the transfer of a large transaction for a stall, and started it again at another upstream.
- After a burst larger than the change log, views could be refused for over 3 s.
- A starting cache answered HTTP in plain text instead of with a JSON error.
- A builder's `/v1/status` showed keys and values.
- `import` changed CRLF inside quotes, and accepted rows with missing fields.
- `cluster up` undid changes of the topology, and did not start during an unfinished restore. An interrupted `topology split` could not be run again.

## Commit 0b00a3f

- TLS for clients, mutual TLS between nodes, and read, write and admin credentials by path. A node now needs `--identity-dir` to listen
  beyond loopback: run `freshpath security init` and pass its `node` directory.
- The configuration and the topology are stored in the source, and change on a running cluster (`config apply`, `topology`, `node --seed`).
  The stored settings win over a node's files.
- PostgreSQL 17 or later as the source.
- `explain`, causes of staleness in `status`, a status page on every node, Prometheus alerts with a runbook, and a Grafana dashboard.
- `import`, `export`, `backup` and `restore`.
- Python and TypeScript clients, and `net/http` middleware that carries a session in a cookie.
- An optional in-process cache in the Go client.
- `freshpath scenario` runs scripted failures, and `freshpath-benchmark` compares with Valkey, Redis, memcached and etcd.
- `load --generators` runs and checks one load from many machines, and `timeline` summarizes and plots it.
- A guide and an exporter for moving from Redis.
- Streams are paced by the size of the cluster, and caches bypass through one relay in each region, so the source's load does not grow with the fleet.
- Writes, bulk feeds, HTTP reads and large values cost less CPU. HTTP sheds pipelined reads under overload.
- The Go client has `Options.BatchDelay` and keepalives. A read now notices a canceled context within 200 ms; deadlines stay exact.
- The Go client keeps at most 8 MiB of bulk transactions in flight. Commits between regions are grouped, which adds about 3 ms.
- Memtables add about a third to `storage.cache_memory`.
- Fixed: a store could return an overwritten value while it applied a transaction larger than its memtable.
- Fixed: a delayed attempt of a retried commit could apply a second time. Our clients now send an expiry; others can use `FCOMMIT EXPIRES` or `Freshpath-Expires`.
  Upgrade every cache before the Python and TypeScript clients.
- Fixed: a session could miss its own write in a view that was added in the last 2 s.
- Fixed: during `restore`, a missing key read as absent. The cluster now refuses reads, commits and backups until the restore ends, and needs every node up.
- Fixed: a rollback of PostgreSQL to a memory snapshot could go undetected. Connectors reload their tables once at the upgrade,
  and whenever all of them lose their connections while one is down or has rebooted.
- Fixed: after a power loss, a subscriber could stall at a gap in its upstream's log, and the source could stay down if a member was being removed.
- Fixed: a panic when the disk failed while a store opened, and refused reads on an idle connection after a cache's host rebooted.
- Fixed: `postgres check` omitted `GRANT USAGE`.
- Caches refill almost nothing after a source outage, and refuse sooner under lag.
- The wire protocol is now version 2. Stop every node of a 0.1.0 cluster before starting this version, and rebuild Go clients. Its data opens unchanged.
