# Details of operation

These are the mechanisms and corner cases behind [the pages for operators](../../docs/operate), as of 4746816b.

## Deployment

### Start a cluster

`generate` assigns each region's nodes to its hosts in turn, with ports from 7001 on each host. `east:source=db1` reserves a host for a role. The counts
mean what they do for [`cluster up`](../../docs/start/getting-started.md#start-a-cluster). It warns of a region with one cache, whose loss a Redis cluster client cannot survive.
A node listens beyond loopback only with `--identity-dir`, which turns on [TLS and credentials](../../docs/operate/security.md).

`cluster host` runs the nodes whose `node_address` has this machine's host name, or that of `--host`. It divides the machine's cores among them, with up to four threads for a builder in any case, unless
you set `GOMAXPROCS`. Among 100 or more nodes, caches and shard replicas run at a lower priority. It restarts a node that exits, and stops them all on SIGINT or SIGTERM. With `--faults`, `freshpath fault` acts on this machine's nodes only.
Under a service manager of your own, run `freshpath node --topology topology.yaml --name NAME --data-dir DIRECTORY --identity-dir DIRECTORY`.

`source init` needs every source member to run and be empty, and does nothing to a source that has started. Keep it out of service files and start scripts:
after the loss of their disks, machines would start a second cluster. A source of one or two members needs [`source resume`](../../docs/operate/data.md#recover-a-source-member) after a reboot,
unless you pass `--standalone`. A standalone source can never add a member, or replace one under another name. To get more, [restore a backup](../../docs/operate/data.md#backup-and-restore) into a new cluster.

The source stores the topology and the [configuration](../../docs/operate/configuration.md), and every
node keeps a copy on its disk. From then on the copy wins over the files, and a node restarts with the source down. A cache [may then refuse](../../docs/operate/configuration.md#which-configuration-counts) until it has confirmed its copy.

### Gateways

When a region's gateways fail, its nodes use those of another region, and never the source. The first active gateway of a running cluster would
therefore take the traffic of every region. To add gateways, list all of them as `drained`, start them, and pass them to one `topology activate`.

With gateways, no node but the source members holds every row. The replicas of all shards [together](../../docs/internals/architecture.md#several-shards) supply builders, backups and
gateways. While every replica of a shard is down, its misses [escalate](../../docs/internals/architecture.md#escalation), and each replica that is wiped meanwhile takes its snapshot from the source.

**To drop the heads** of a cluster with gateways, [finalize](../../docs/operate/upgrades.md) its upgrade, and run `topology remove` on each head, or replace its `is_head` by a shard's `slots` with
`topology apply`. Such a replica serves from its old store while it copies the shard from that. A backup that it is sending from the old store then fails. Go region by region, and leave each shard two replicas in each.

Without gateways, caches and builders stream directly from the source members, within `max_bypass_bandwidth`. Each member has an equal share, serves
tighter budgets first, and admits streams up to 80% of its share. The others follow replicas, and lag when those do.
A feed or a large transaction that exceeds a share moves the affected streams to replicas for a minute. Add gateways before
`freshpath_source_bypass_bytes_total` approaches that limit. With a limit of 0, caches and builders follow only replicas, with or without gateways.

### Change a running cluster

**Joining.** The seed is any node's `http_address`. The node announces its host name (or `--host`) with ports from `--base-port`.
The cluster names it and gives it the shard with the fewest nodes of its role, unless you pass `--name` or `--slots`. A replica
becomes a head while its region has fewer than two, unless the cluster has gateways and no head. The node is `joining` until it has caught up; it then activates itself and
removes the node that it replaces. It restarts with the same command, and needs no seed for that. It exits if the seeds that answer are all of
another cluster than its data directory. Joins, restarts and removals of caches do not wait for a view that no builder or other cache has current.

**Source members** join as Raft learners, and vote once they have caught up. They cannot be drained. Keep a removed or replaced member running until no other member lists it under `voters` or
`learners` in `/v1/status`, because a recovery needs its report until then. `topology remove` waits for that. An unlisted member restarts with its usual command.

**Caches.** Adding or removing one moves the boundaries between the owners in its group, so part of their keys are fetched again.
A replacement takes exactly the old cache's range. Go clients learn a change within 2 to 20 s, the sooner the busier they are, and Redis clients when they next ask for
`CLUSTER SLOTS`, which a removed cache [makes them do](../../docs/build/protocols.md#cluster-clients). A drained or removed cache answers correctly until it is stopped.
If a removed one is cut off, a later `config apply` or `credential revoke` [suspends it](../../docs/operate/configuration.md#changing-a-running-cluster). They name one whose address is silent, and do not fail for it.

**Splitting** halves the shard among each region's caches, which [load their hot keys](../../docs/internals/architecture.md#starting-and-catching-up) again, and then among its replicas, which serve from
their old store while they copy their half beside it. Each region needs a ready cache for each half. A region with a single replica for
it keeps that replica whole, and view builders keep their ranges.

**Restarting** makes each node start its executable again, with the same process ID. It takes one node of each shard at a time, or at most `--parallel N`,
only while an alternative is ready and either current or about as old, and the leader last. If the executable is a symbolic link, each node follows it again. It stops at a node that does not return. Go clients
fail over at once; a Redis client sees its connection close. With 841 nodes on 32 cores, the restart took 151 s, `config apply` 4.5 s and `status` 0.35 s (`scenario fleet-operations`).

**A dead gateway or head** needs no command: its subscribers move to another, in another region if necessary.

The following changes are refused:

To move a stopped cluster to new addresses, take the output of a `topology show` from after its last change. Change the addresses, raise `version` by two, and keep the source
members' names. Then start every node from that file with `--force-topology`. That bypasses the source, and reverts any change that the file lacks. Never use it on a copy of a cluster.

### Sizing

These counts are for one region, with R read requests a second of ten keys each, and K keys of the Betterfield mix. They are arithmetic from
[the runs on many machines](../../docs/evidence/failures.md#on-many-machines), whose network was costly, so an ordinary network should need fewer cores.
[Over loopback](../../docs/evidence/performance.md#the-betterfield-mix), 18 nodes serve 180,000 requests/s and 30,000 writes/s on 6.6 cores, and the writes alone take 3.7.

| | rule | 10,000/s, 1 M keys | 100,000/s, 20 M | 667,000/s, 150 M |
| --- | --- | --- | --- | --- |
| Caches of one core | R / 5,000, and at least 2 | 2 | 20 | 134 |
| `cache.max_memory`, at least | K × 290 B / 4 / caches | 37 MB | 73 MB | 82 MB |
| Shards | caches / 10 | 1 | 2 | 14 |
| Shard replicas of one core | 3 for each shard | the heads | 6 | 42 |
| Heads | 2 without gateways | 2 cores each | none | none |
| Gateways | 2 above about 12 nodes | none | 4 cores each | 6 cores |
| Builders of 2 cores | R / 40,000, in pairs | 2 | 4 | 18 |
| Disk of a head or source member | 2 × K × 255 B + 6 GB | 7 GB | 16 GB | 83 GB |

Give the caches enough memory for all the data if their machines have it, which is four times the table's figure. On the Betterfield mix that cut the misses from 8% to
under 3%, and [the processor time of caches and replicas by 18%](../run-to-completion.md#caches-that-hold-everything). Buy further memory only where it costs
less than that share of their cores. First give each replica a `storage.cache_memory` that holds its rows: with a quarter of that, replicas took over three times the processor time.

Routing shoppers by store, so that each application
server uses few caches, doubled the capacity of 600 caches. Leave room for writes, because every cache applies all those of its shard.

### What each role needs

| role | memory | disk |
| --- | --- | --- |
| cache | `cache.max_memory`, and its [windows](../../docs/operate/configuration.md#memory-of-a-cache) while replicas or builders lag | Its settings, and two copies of up to 256 MiB of its rows, which only speed up a restart. |
| gateway | 256 MiB of change log | Only its settings. |
| replica | `storage.cache_memory`, and a third more | Its shard, or all rows for a head, 1.25 GiB of log, and up to 32 MiB of hot key names for each of its caches. |
| source member | The same as a replica. A PostgreSQL connector needs up to 3 GiB more for large transactions: it holds 544 MiB of the open ones, and up to 512 MiB for each of their tables beyond that on its disk. | All rows, and up to 5.25 GiB of logs. |
| view builder | Its small views and the caches of its large ones, up to `builder.max_memory` | Checkpoints, and the tables of [large views](../../docs/build/views.md#memory-and-disk). |

Large reads and requests need further memory, up to the [fixed limits](../../docs/operate/configuration.md#fixed-limits). With 3,000 clients that each read 45 MiB, a cache
grew by up to 0.7 GiB, a replica by 0.8 GiB and a source member by 0.5 GiB.

A store that sends or receives a snapshot keeps old files meanwhile, and the receiver also spools the changes that arrive. Give it twice the size of its rows.
Keep five source members if a rebuild takes long, so that another can fail during it.

## Configuration

### Fields

`paths` replaces the default paths as a whole. A default view whose table or inputs no path lists is dropped.

| field | default | meaning |
| --- | --- | --- |
| `escalation.max_rate` | 50000 | Key reads that reach the source in any second, from the whole cluster. |
| `escalation.max_bypass_bandwidth` | 64MiB | Bytes a second that source members [stream directly](../../docs/operate/deployment.md#gateways) to caches and builders. With 0 those follow replicas. |
| `cache.max_memory` | 1GiB | For the entries of each cache, at least 64KiB. Its windows, replies and requests use [further memory](../../docs/operate/configuration.md#memory-of-a-cache). A value is cached only up to 2 MiB, or 1/128 of this size if that is less. |
| `cache.delivery_reserve` | 250ms | The part of a budget, at most a quarter, that Redis and HTTP replies keep for their delivery. |
| `cache.coalescing_delay` | 0.5ms | How long a request may wait to share a wakeup of the cache with others, from 0 to 2ms. It applies from two requests in that time, and never to a connection that sends rapidly. The default saves about a tenth of a cache's processor time, and 1ms a fifth. |
| `builder.max_memory` | Half of the host's or the container's memory | For the state of all views on each builder, at least 1MiB, and at most 7/8 of that memory. [Large views move to disk](../../docs/build/views.md#memory-and-disk). |
| `storage.cache_memory` | 384MiB | Row and block caches of each source member and replica, allocated on demand. [Memtables](../../docs/internals/source.md#storage) add about a third. A change applies when the node restarts. A node whose host or container has less memory uses half of what it has. |
| `views` | the [default views](../../docs/build/views.md#default-views) | Adds or replaces [views](../../docs/build/views.md) by name. |
| `postgres` | none | Makes [PostgreSQL](../../docs/build/postgresql.md) the source. |

A duration needs a unit (`250ms`, `1h30m`, `7d`). A size is in bytes, or has a unit: `MB` is 1,000,000 and `MiB` 1,048,576.
A name has 1 to 64 letters, digits, `_`, `-` or `.`, and starts with a letter or digit. The limits are 64 paths, 256 tables and
a file of 4 MiB.

### Changing a running cluster

The file replaces the whole configuration, so a field that it omits returns to its default. An empty file is refused; `{}` resets every field. The source must be up.
`config plan` changes nothing. It prints each table or view that `config apply` would load, build or remove, or fails with the same refusal.
A change whose command has failed can still be stored, but never after a later command's.

A change is *pending* until every node has confirmed it or is *fenced*. From 2 s after the change, each watermark requires it, and no node uses one without it.
A node that lacks the change, even a removed one, thus stops answering on each path when that path's old budget or `max_stale` ends. After the longest of them it is fenced, and takes no write either.

| within `--timeout` (10s) | the command |
| --- | --- |
| Every node confirms. | exits with 0. |
| The old limits pass. | names the unconfirmed nodes, which serve no client until they have the change, and exits with 0. |
| Neither happens. | names them, says for how long the change is pending at most, and exits with 1. The change stays stored. |

With the default paths that time is 24 h, so the command also tells each unconfirmed node of the change. A cache whose budget, `max_stale`, delivery reserve, view or path the change
restricts then refuses all reads and writes at once, and its line ends with `serves no client until then`.

The command ends 2.2 s after the last confirmation, when no [Go local cache](../../docs/build/clients.md#local-cache) uses the old settings. An HTTP cache keeps an earlier answer for that answer's lifetime.

| change | effect on a node that has confirmed |
| --- | --- |
| budget, policy, `max_stale` | Applies to the next read, also of a cached entry. Each answer carries its limits, so Go clients need no restart. A forwarded key gets the tighter limits of the two caches. |
| `max_rate`, bandwidth, weight | Each source member adjusts its share. |
| `cache.max_memory` | Caches keep the entries that fit. One that grows past both 4 GiB and 16 times its size at its start loads them again. |
| a new or [changed](../../docs/build/views.md#changing-a-view) view | A new one is refused until its builders have caught up. Other paths are unaffected. A read has one definition for its access check and its rows, so it is also refused while the cache that holds the key has another. |

These changes are refused by name, unless you pass `--force`:

| change | reason |
| --- | --- |
| Removing a table or view from all paths | Its keys become invalid. The rows of a table stay in the source. |
| Moving a table to another path, or renaming a path | Other credentials may then read it. Each session's highest floor applies to all paths once, and a caller that passes its own floors can read the table backwards. |
| Turning a table into a view, or a view into a table | The rows that clients read disappear. |
| Adding a view to a cluster without view builders | Nothing builds it. |

### Which configuration counts

The source stores the configuration, and a new cluster stores the file of its first leader. Each node keeps a copy on its disk, which wins over its
`--config` file. Either can be out of date, so a cache that starts refuses reads and writes until it has every change from before its start.
That needs a path to the source. A process that restarts on the same host needs only another running node, because `/dev/shm` records what it has
confirmed. After a reboot, on a new host, and on systems other than Linux, a cache that starts during a source outage refuses until the outage ends. `cluster up --config F` on an existing directory applies F as with `--force`.

`/v1/status` has each node's `config_version` and `topology_version`. `GET /v1/settings` returns both documents to every credential, so keep secrets out of the file.

Versions count up from 1. On PostgreSQL, and after a restore or `declare-lost`, a new version is a commit index, so that none is issued twice.
If the source loses a change that a running node still has, it takes the change back from that node.

A node that cannot save new settings uses them and passes them on. It reports `settings_error` and does not confirm until the save succeeds.
A node that cannot parse a stored configuration reports `settings_error`, and serves no client and no escalation until it gets one that it can parse. [Finalize an upgrade](../../docs/operate/upgrades.md) before
you use a new field.

## Import, backup and recovery

### Import

Every row is checked before the first is written. Up to 20 bad rows are reported by line, and nothing is imported.
`--dry-run` stops after that check. The checked rows are sorted in `$TMPDIR`, which needs their size, and only the last row of a key is kept.
They then commit roughly in key order, in up to 32 concurrent transactions of up to 2,000 rows. Readers can see any part of an import that is running.

| flag | default | meaning |
| --- | --- | --- |
| `--format` | by extension | `csv` or `jsonl` |
| `--key` | `$key` | A template in which `$name` or `${name}` is a column. |
| `--value` | `value` | The column of the value. |
| `--rate` | 50000 | Rows per second, or 0 for no limit. |
| `--resume` | | Skips what an interrupted import of the same content, into the same cluster, has committed. Its last transactions may be written again. It fails if the source [has lost those rows](../../docs/operate/data.md). |
| `--checkpoint-dir` | `freshpath` in the user's cache directory | Where the progress is recorded until the import ends. |
| `--encoding` | UTF-8 | Such as `windows-1252`. A byte order mark, UTF-16 too, outranks it. A row with undecodable bytes is reported, and in any other encoding than UTF-8 so is one with U+FFFD. |
| `--spaces` | report the row | `keep` or `trim` white space around a CSV value. |
| `--quotes` | as the file shows | `enclose` for fields in quotes, as spreadsheets write them, or `literal` for a feed whose quotes are text. |

- **CSV** needs a header in its first 101 lines. The separator is a comma, semicolon, tab or `|`, and lines end in LF or CRLF.
  Every row needs as many fields as the header. A quoted field keeps its line endings.
  If the header has spaces after its separators, values are trimmed.
  A quote inside an unquoted field, as in `Pizza 12"`, is text. A file whose quotes allow two readings is refused, with the line, until you pass `--quotes`.
- Concatenated files may repeat their byte order mark, title lines and header. A header with other columns is reported.
- **JSON Lines** has one object a line. A string is stored as its text, and any other value but `null` as its JSON.
  A string with an escape of half a surrogate pair is reported.
- Column names ignore case. Blank rows and other columns are skipped. The parts of a key are trimmed.
- **A value is stored as it is spelled.** Numbers and dates are not converted: `1,99` stays `1,99`.
- A column `NAME_base64` replaces `NAME` for arbitrary bytes. A row may take 32 MiB of the file.

### Import after a loss

The transactions form up to 32 chains, in which each requires a hidden marker row that the previous one wrote. So a running or resumed import fails if the source has lost any of its rows, as after a
[recovery on an old copy](../../docs/operate/data.md#recover-a-source-member). Repeat it without `--resume`. The source keeps the markers of at least the last 300 interrupted imports.

### Export

An export holds the base tables at one commit index, in key order, with each row's version. It includes every write acknowledged
before the command started. `import` reads it back to the same bytes. Views are not exported. In front of PostgreSQL, an export
fails if reads of one of its tables or rows would be refused.

Bytes that are not UTF-8 go into `key_base64` or `value_base64`. In CSV so does text with a carriage return or surrounding
white space, and text that a spreadsheet would run as a formula.

A replica sends the rows, at up to 128 MiB/s, or a source member if the replicas lag. Without heads, it merges all shards at one index. With the source down, `--allow-stale`
takes the most recent data that any running one has, also a member that waits, a drained or joining head, an [omitted node](../../docs/operate/data.md#omitted-nodes), or one that still keeps its store of an earlier release, and prints its age. It names each node that has not answered within 2 s, whose data can be more recent. It fails if that node cannot send it, or if one has not opened its store within `--timeout`. It also fails while the members wait for `one history`: stop each member and head replica whose history you do not want to save. A file appears only once it is complete.

If the source and the gateways were lost together, the shards can have stopped at different indexes. `--allow-stale` then saves the newest rows of each, and warns that the transactions after the lowest index are saved in part.

### Backup and restore

A backup holds every stored row, also of a table that no path lists any more, and the configuration at the same commit index, which `restore` applies unless you
pass `--keep-config`, or `--config` to `cluster up`. It holds no topology
and no credentials. Its format has a version and checksums, and is neither compressed nor encrypted.

`restore` verifies the whole file first, refuses a source that is already initialized, and needs every node up. It takes `--rate` as `import` does, and
`--standalone` and `--identity-dir` as `source init` does. Until it ends, the cluster refuses all reads, commits, exports and backups, and the caches are not ready.
So clients may connect at any time.

If it is interrupted, run the same command again. That writes every row again, and the source refuses each further transaction of the earlier run.
Once `cluster up --restore` has finished, the same command is an ordinary start, which keeps later writes. It refuses the directory of any other cluster, and changes nothing there.

| from the original cluster | on the restored one |
| --- | --- |
| a node or its data directory | Is refused, because the cluster ID is new. Keep the original's source members stopped: a majority of them that lists a member of the new cluster stops it for `an empty data directory`. |
| a Go client | Keeps the old cluster ID. Restart the application. |
| a session token or cookie | Is a foreign session. The middleware starts a new one. |
| a version in `IFVERSION` | Conflicts, because every row has a new version. |
| an `AFTER` floor | Is met: the restore counts as later than every original commit, including those that the backup lacks. |

Commit indexes continue above the number of microseconds since 1970 on the machine that runs `restore`. That exceeds every index of
a cluster that averages under a million transactions a second. If that machine's clock is wrong, pass `--first-index`.

### Recover a source member

Start the member again. If only its process has restarted, it rejoins at once, even while other members are down. After a reboot, or with an empty or
old data directory, it [cannot trust its disk](../../docs/internals/source.md#restart-rule) and *recovers*: it does not count toward the majority until it has caught up.
It needs a majority that does not recover, or else every member. With three members, a rebooted one therefore needs both others, but no operator.

A damaged log moves to `raft.corrupted`, and the member recovers. A sole member refuses to start instead. So does a member with damaged rows: empty its data directory.
A member that finds damage, a full disk or an I/O error while it runs exits without acknowledging anything.

If a member does not finish, `freshpath status` says what it waits for. On a secured cluster, the `source` commands need `--dir` or `--identity-dir`, because such a member cannot verify a token.

| it waits for | action |
| --- | --- |
| `freshpath source init` | Every member is empty. For a new cluster, run it, or [`restore`](../../docs/operate/data.md#backup-and-restore). It refuses while a listed node has an earlier cluster's data. If the cluster has other members, let them reach these instead. |
| `freshpath source resume` | All of one or two voters have rebooted, or a sole voter was down for over 4 s (1 s on loopback). Run it if their data directories are the latest: a copy from before a growth looks the same. With `--standalone` they never wait again, and never take another member. |
| `reports from members=...` | Start those members. If one is gone for good, run `freshpath source declare-lost NAME --accept-data-loss`, also if the topology no longer lists it. The declaration lasts until the recovery or its process ends. |
| `reports from members=...: a new cluster starts only when...` | Start those members. To start over with fewer members, stop every node of the old cluster, and restart this one. |
| `a newer data directory` | Committed writes are in no log, or a majority of the members has lost data. Restore a newer copy, on one member or more. If the source has committed on the old one, it waits once more, for the loss of those commits. Start every other node before you accept a loss, because one can show that the copy is still too old. To accept the loss, run `freshpath source declare-lost NAME --accept-data-loss` with the name of any waiting member. |
| `a restored data directory` | No log reaches the state that a member has applied. Restore whole data directories, never parts of one. If another member has its log, you can instead empty this directory and accept the loss. |
| `a connection to members=...` | The member has caught up, but a majority must store that it has recovered. Let it reach those members. |
| `one cluster` | Nodes of an earlier cluster list this member. To keep this cluster, as after a restore, stop those nodes and declare this member lost, which deletes nothing. After a mistaken `source init`, export what you need with `--allow-stale`, and empty the data directories of all nodes with this cluster ID. |
| `one history` | Two members hold different histories, as after a restore on only one or the return of a member that a `declare-lost` did not know of, and every member that knows it has stopped. Empty the data directory of each member whose history you give up. If the source then waits for a newer one, accept the loss. See also [omitted nodes](../../docs/operate/data.md#omitted-nodes). |
| `equal topologies` | Give every member of a new cluster the same source nodes. |

A recovery that depends on a declaration starts a new [epoch](../../docs/internals/source.md#epochs), with no further step:

- Commit indexes jump to the number of microseconds since 1970, and above the index of every node that has connected. No index or version of the lost history is used again.
- Every replica and view builder fetches a snapshot, and every cache drops its content, even if nothing was lost.
- A running `restore` that has lost rows fails; run it again. So does a running or resumed [`import`](../../docs/operate/data.md), and a finished one can have lost rows like any other writer.
- A member that returns with lost writes moves `raft` and `rows` to `lost-history` in its data directory, restarts itself, and recovers. A second time it uses `lost-history-2`. Delete that directory once you no longer need it.
  If you have declared a majority lost, empty those data directories before they run again, because together they can elect a leader.

No write is lost under [the assumptions of P1](../../docs/start/promises.md#p1-durable). Never restore a member's memory or its volatile directory. A source that has started on old copies
stops for `a newer data directory` once a node with a later commit connects.

`cluster up` runs `init` and `resume` itself, unless the directory lists a source member that has joined from elsewhere, or has ever run with `--manual-init`. Pass that flag once before you grow an existing source of one or two members. It fails if only the source's directories were emptied.

### Omitted nodes

If the topology is changed after a `declare-lost` on old copies, that version replaces every other, whichever history you keep. It lacks the nodes that had joined after the copies were made.
A node that knew such source members and heads shows them as `omitted_nodes` in `/v1/status`. While the source is down, `--allow-stale` and `declare-lost` include those that
a listed member, a head or the node at `--address` shows. To keep the history of omitted members:

1. Stop the declaring members, and the heads that have followed them. Take a `backup --allow-stale`, with `--address` of an omitted member.
2. Empty the data directories of the declaring members, and start every node.
3. Run `declare-lost` with the name and `--address` of an omitted member.
4. Keep the omitted members running. The source copies their rows to the listed members, and then removes them.
5. Once `voters` and `learners` in a listed member's `/v1/status` no longer name them, join them again on empty data directories.

## Security

### Secure a cluster

| file in S | | use |
| --- | --- | --- |
| `node/` | secret | Copy it to every machine, and pass it to `node` or `cluster host` as `--identity-dir`. |
| `ca.crt` | public | Every client verifies nodes with it. |
| `admin.token` | secret | The token of the first credential, `admin`. |
| `ca.key` | secret | Only `security init` needs it. Keep it off the nodes. |

The node certificate lists loopback, the topology's hosts and each `--host`. Clients that check host names need theirs in that list.
Nodes and `freshpath` commands check only the name `freshpath-node`, so they work at any address.

To secure an existing cluster, stop every node and start all of them with `--identity-dir`. The two modes cannot be mixed, and a node that has run
with an identity does not start without one. To undo that, stop it and delete `is_secured` from the `node.json` of its data directory.

### Credentials

`add` prints the token once. The cluster stores only its SHA-256. `'*'` stands for all paths, later ones too.

| access | allows |
| --- | --- |
| none | `/healthz` and `/readyz`. |
| any credential | The status page, `/metrics`, `/v1/status`, `/v1/topology`, the configuration, `CLUSTER` and `INFO`. Give Prometheus one without paths. |
| `--read PATH` | Reading the path's tables, and conditions on them (`IFVERSION`, `NX`, `If-Match`), because a conflict reports the version. |
| `--write PATH` | Setting and deleting. It does not include reading, though a delete reports how many of its keys existed. |
| `--admin` | Every path; changing the configuration, topology and credentials; restarts; the `source` commands; the slow log; `/debug/pprof/`. |
| the node identity | Admin access, and alone the services between nodes: Raft, subscriptions, watermarks, escalations. `node --seed` needs it, and so does a revocation while the source is down. |

- **A view needs read access to its own path and to those of all its inputs.** `card` needs `prices` and `stock_levels`.
- A request or `MULTI` with one key that is not allowed is refused whole, with an error that starts with `NOPERM`.
- A node's log can quote a row. `cluster up` and `cluster host` keep other users out of `logs/`.
- Request IDs are separate for each credential, so retry a commit with the same one.
- A credential does not change. To rotate a token, add another credential, move the clients, and revoke the first.

The source stores a change, which reaches the nodes as a [configuration change](../../docs/operate/configuration.md#changing-a-running-cluster) does. A node that
has confirmed a revocation refuses the token and closes its connections, which ends a running export or backup. An unconfirmed node that the command
reaches serves no client until it has the change. **On one that the command cannot reach, the revocation is pending until the longest budget or `max_stale` has passed.**
After that the token reads and writes no key, but an admin token can still manage that node and export its old rows. A node that has yet to learn of the
caller's own token takes the change with a source member's signature, which it verifies with the shared `node.key`.

While the source is down, `credential revoke` needs `--identity-dir`, because only the source knows whether an admin token is itself still valid.
After `--timeout`, each node that the command reaches saves the revocation, refuses the token and goes on serving the others. The nodes pass it
to each other, and the source stores it when it returns. Until then `credential list` shows the credential, and the command exits with 1 and names the nodes that it has not reached.
Before each change or restore from a token, the leader asks every other node of the topology for such revocations, within [limits](../../docs/operate/configuration.md#fixed-limits). A silent one delays the change by 2 s, or 4 s behind a concurrent change, which `--timeout` does not count.
**If none of the nodes that answer the leader has the revocation, it still accepts the token**, so check `credential list` afterwards.

A node whose disk is empty or [may be old](../../docs/operate/configuration.md#which-configuration-counts) cannot verify a token. It answers a request for status, metrics or
its status page with 503 and the reason for which it waits, and gives no row and no admin access. So that clients and commands find other nodes, a cache still
lists its routes and tables, and a node with a disk shows the topology and configuration from a time at which the token was valid. An empty node knows only the first `admin` token.
While the source is down, a full `status`, an export, a restart or a `source` command, including the first `source init`, therefore needs `--identity-dir`.

If every admin token is lost, run `credential add --admin` with `--identity-dir S/node`.

### Connect

| clients | every local process has full access | TLS and a credential |
| between nodes | plaintext | mutual TLS 1.3 |

Clients may use TLS 1.2 or 1.3, and present no certificate. Without security, `AUTH` accepts anything.

### Certificates

The authority is valid for ten years and the node certificate for two, both from 30 days before they were made. A machine's wall clock
must be inside that period. A node reads its identity when it starts.

Stored credentials survive a new authority. Its `admin.token` counts only in a cluster that has never added or revoked one.

### What is not protected

- Nodes trust each other fully. Whoever has `node/` can read, write and forge everything, so protect it like the data.
- Data directories are not encrypted.
- There is no rate limit for a credential, and no audit log.

### Web pages and faults

In both modes, HTTP refuses a request that changes anything and has an `Origin` or `Sec-Fetch-Site` header, which browsers add.
The Redis port closes a connection on which HTTP arrives.

Without security, a node also refuses a `Host` header with a public name, such as `page.example`, which a page could rebind to
loopback. A reverse proxy must send an IP address, `localhost` or a name without dots. nginx does so unless it is told to pass on `$host`.

Fault injection exists only in a cluster that was started with `--faults`. Its port is on loopback and needs a token from that cluster's directory.

## Monitoring

### status

The paths are followed by the nodes, and then by the causes. Above 30 nodes it lists at most 10 that need attention. `--node` selects nodes by name, role,
region or `leader`, and `--all` lists every one. `--json` prints `findings`, `paths`, `rates` and `nodes`.

A path's state is the worse of two things: what the caches have answered in the last 5 s, and what a read would get at the path's present
age. That age is the one of its oldest table on the oldest cache. So a path without traffic can be `refused` too, also while only its keys that no cache
holds would be. An unready cache with a ready alternative is left out. The table shows each path's worst region in which a cache answers.

| state | meaning |
| --- | --- |
| `fresh` | The age is within the budget less the delivery reserve, and at most 0.1% of the keys were refused or degraded. |
| `escalating` | A stream is past the budget or no replica runs, so reads need the source, or the inputs of a view. |
| `degraded` | Answers carry the label `degraded`. |
| `unknown` | No cache of the region answers. |
| `refused` | Keys are refused. An invalid floor or an oversized request does not count. |

### Causes

A failure is reported at the highest layer that shows it. A node is *current* if it is ready and within the [lag threshold](../../docs/internals/architecture.md#streams).
The diagnosis sees only what its caller can reach, so from inside a cut-off region the source appears to be down.
A cause that has ended within 10 s is still named while its refusals are counted; each node reports its highest age of that time as `peak_age_ms`.

| cause | condition |
| --- | --- |
| `source outage` | No source member is current, and no majority answers. With PostgreSQL, no connector is current. |
| `no leader` | A majority of the members answers, and none is current. |
| `member waiting to recover` | A member cannot trust its disk. The text says what it waits for. |
| `cut-off region` | No node of a region is current, while a replica elsewhere is. |
| `lagging source member` | A member answers and is not current, while another is. |
| `lagging gateways` | Gateways are not current, while the source is. |
| `lagging replicas` | Replicas are not current, while the source is. |
| `stalled view builder` | A builder is silent, or is not current while a node that it may follow is. |
| `lagging cache` | A cache's base stream is old while a node that it may follow is current. |
| `restore in progress` | A restore has not finished. |
| `table loading`, `table blocked` | A PostgreSQL table is being loaded, or it or a view over it needs a repair. The text has the reason. |
| `view out of memory` | A builder has dropped a view because of `builder.max_memory`. |
| `failed rows` | Rows of a view or of a PostgreSQL table cannot be evaluated or converted. |
| `cap reached` | Keys get no escalation token, and a source member receives at least half of its share of `max_rate`. |
| `overloaded cache` | A cache sheds reads. |
| `late delivery` | A cache resets Redis or HTTP connections whose clients do not receive a reply within its budget. |
| `failing writes` | Over 0.1% of the commits fail, or a cache's pings reach no leader within 2 s. |
| `node down` | A node refuses the connection, is silent for 2 s, or a node of another cluster has its address. |
| `unknown cause` | A path is not fresh, and nothing above explains it. The text has its refusal codes, and its age on each node. |

### explain

The table is the route of the key's changes to the cache that owns its slot. Nodes report at slightly different moments, so `ADDED` is accurate to
about one watermark interval, 100 ms. The command then makes one real read on that cache, which can fill or escalate as any read does. It
does not print the value, and exits with 0 for a refusal too. `--region`, `--budget` and `--after` repeat a client's read with its region, budget and floor.

### Slow log

Each cache keeps its last 128 reads with a [latency](../../docs/operate/monitoring.md#metrics) of 10 ms or more, on any protocol. It holds keys, so it needs admin access. Commits and reads that were shed without a lookup are not in it.

An entry has its ID, time, latency in microseconds, command, and the client's address and name, which defaults to its credential. The command has up to 29 keys, and then the worst label, the highest age
and the first `refusal_code`. The Go client's commands are `READ` and `RANGE`. No entry is replaced within a second, so the log misses reads in an overload.

### Status page

Every node serves the page at `/` on its `http_address`. It loads nothing from other hosts, and its search box finds any node. It updates every 2 s, or
10 ms for each node of a larger fleet, and says "Not live" within 5 s if its node stops answering. That node polls the others only while the page has viewers.

On a secured cluster, trust `ca.crt` in the browser, and sign in with a credential's name and its token as the password.
`status`, the page and Prometheus accept any credential. `explain` needs read access to the key.

### Prometheus and Grafana

| file in `deploy/monitoring` | content |
| --- | --- |
| `prometheus.yaml` | Discovers the active nodes from `/v1/topology?format=prometheus`, with the labels `node`, `role` and `region`. |
| `alerts.yaml` | Recording rules and alerts. Budgets and thresholds come from the nodes, so the rules follow `config apply`. |
| `grafana-dashboard.json` | A dashboard to import. Its queries are tested against Prometheus; its rendering in Grafana is untested. |

Use one job for each cluster, with a name that starts with `freshpath`. For a secured cluster, run `freshpath credential add prometheus`, use
`scheme: https` and an `https` URL, and add this to both the job and its `http_sd_configs` entry:

### Health checks

Have a load balancer check `/readyz`, or expect `role:master` from `INFO replication`. Both fail on a cache that is past its tightest budget, if another of its shard and
region is not, or if it cannot reach most caches of its region. They pass through a source outage, and in a region that is cut off as a whole, whose caches still answer
the loose paths. Both also fail during the `--shutdown-delay` of a stopping cache. `PING` and `/healthz` only show that the process runs.

In `/v1/status`, a cache's `serving_state` is `starting`, `warming`, `catching_up` or `serving`. It [answers in all four](../../docs/internals/architecture.md#starting-and-catching-up).
A join and `cluster restart` wait until it is warm.

### Metrics

Every node serves `/metrics`, `/healthz`, `/readyz`, `/v1/status` and `/v1/topology`. `/metrics` has a help text for each metric, and
`/metrics?counter=NAME` returns one labeled counter cheaply, for frequent samples. These are the main ones:

| metric | on | meaning |
| --- | --- | --- |
| `freshpath_node_ready`, `freshpath_node_age_seconds`, `freshpath_node_lag_threshold_seconds` | every node | Whether it is current. An unknown age is `+Inf`. |
| `freshpath_node_applied_index`, `freshpath_node_config_version`, `freshpath_node_topology_version` | every node | Its position and settings. |
| `freshpath_path_age_seconds`, `freshpath_path_max_fresh_age_seconds` | caches | Each path's age, and its budget less the delivery reserve. |
| `freshpath_served_age_seconds` | caches | A histogram by path of the age of each fresh or degraded key, at its reply. |
| `freshpath_read_latency_seconds` | caches | A histogram by path of the time from a read's arrival at the host until its reply is encoded, including queues. A read counts once for each of its paths, also if it is refused, unless it was shed without a lookup. |
| `freshpath_cache_refusals_total`, `freshpath_cache_degraded_total`, `freshpath_node_shed_reads_total`, `freshpath_node_deferred_reads_total` | caches | Refusals by path and code, degraded keys by path, reads shed in an overload, and reads that waited behind newer ones. |
| `freshpath_source_escalations_total`, `freshpath_source_max_escalation_rate` | source | Arrivals, and the whole cluster's cap. |
| `freshpath_cache_hits_total`, `freshpath_cache_misses_total`, `freshpath_cache_fetched_keys_total` | caches | Keys answered at once, the other keys, and fetches by `kind`: `fill`, `inputs`, `source` or `warmup`. |
| `freshpath_cache_delegated_total` | caches | Keys passed to a current cache, because this one was starting or catching up. |
| `freshpath_cache_watches`, `freshpath_cache_watched_targets`, `freshpath_cache_watch_queue_bytes`, `freshpath_cache_watch_merges_total`, `freshpath_cache_watch_overflows_total`, `freshpath_cache_watch_resets_total` | caches | [Watches](../../docs/build/watches.md), their keys and prefixes, the changes that wait for them, merges and resets for slow watchers, and all resets. |
| `freshpath_cache_partitions`, `freshpath_cache_partition_bytes`, `freshpath_cache_partition_loads_total`, `freshpath_cache_partition_drops_total` | caches | [Complete partitions](../../docs/internals/architecture.md#complete-partitions), their memory, requests for them by `outcome`, and returns to single keys. |
| `freshpath_cache_window_bytes`, `freshpath_cache_window_truncations_total` | caches | The size of each window, and how often it dropped changes at its limit. |
| `freshpath_cache_repeated_snapshots_total` | caches | Reads that needed a second round to reach one as-of. |
| `freshpath_escalation_keys_total` | caches, gateways | Keys by outcome: `sent`, `coalesced`, `no_token` or `no_member`. |
| `freshpath_view_age_seconds`, `freshpath_view_memory_bytes`, `freshpath_view_failed_rows` | builders | Each view's age, memory and failed rows. |
| `freshpath_source_is_leader`, `freshpath_consensus_term`, `freshpath_consensus_recovering` | source | The member's state. |
| `freshpath_forwarding_transactions_total`, `freshpath_forwarding_queued_bytes` | caches | Commits by outcome, and those that wait. |
