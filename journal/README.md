# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of its time; [the manual](../README.md#documentation) describes the present.
Add a line here for each new file. A test in `test/manual` fails without it.

## Ages, clocks and sessions

- [clock](clock.md): The elapsed-time clock counts suspend and ignores slewing, and is sampled once a millisecond.
- [unverified-ages](unverified-ages.md): An age that may omit a freeze is marked, and never gives a fresh answer.
- [client-clock-monitor](client-clock-monitor.md): A client compares readings of a cache's clock, to notice its freeze.
- [held-back-stamps](held-back-stamps.md): Answers are stamped 100 ms behind the newest index, so that sessions seldom wait.
- [batch-snapshots](batch-snapshots.md): A batch gets one as-of from its validity intervals, without a coordinator.
- [view-floors](view-floors.md): The client sends its write floors by table, and the cache derives those of views.
- [unreachable-floors](unreachable-floors.md): A read waits for a floor only while a quorum is reachable.
- [settings-fence](settings-fence.md): The watermark is the lease of the settings.
- [floors-under-lag](floors-under-lag.md): **Superseded** by [read-path-redesign](read-path-redesign.md). Bypasses and waits followed the floors of sessions.
- [limits-lease](limits-lease.md): The limits that leave a cache, with a watch or an HTTP reply, have a lease.

## Caches

- [read-path-redesign](read-path-redesign.md): One window of recent changes is always on, so a lag switches nothing on.
- [complete-partitions](complete-partitions.md): A cache holds every row of its most read hash tags.
- [cache-memory-layout](cache-memory-layout.md): Entries are in an open-addressing table over an arena outside the Go heap.
- [size-aware-eviction](size-aware-eviction.md): S3-FIFO is weighted by the size of an entry.
- [hit-path](hit-path.md): The roofline of a hit, and each change toward it.
- [run-to-completion](run-to-completion.md): The goroutines that receive a read and its fill also finish it.
- [short-read-path](short-read-path.md): Event loops read, decrypt, look up and write on one thread.
- [wakeup-coalescing](wakeup-coalescing.md): A cache polls its sparse connections on a timer.
- [range-reads](range-reads.md): A page is the value of its prefix, so it takes the ordinary read path.
- [watches](watches.md): A watch is a subscription and a read.
- [warm-starts](warm-starts.md): A cache warms up from saved key names, and from partitions on its disk.
- [cold-regions](cold-regions.md): What slows a cold region on saturated replicas, and the variants of the warm-up's queue.
- [delegation](delegation.md): A lagging cache passes reads to a current one.
- [fill-leases](fill-leases.md): **Superseded** by [read-path-redesign](read-path-redesign.md). Leases guarded fills against concurrent writes.
- [event-loop](event-loop.md): **Superseded** by [short-read-path](short-read-path.md). The first event loops were built and removed.
- [watch-progress-and-memory](watch-progress-and-memory.md): A watch progresses beside a lagging feed, and all that it holds is charged.

## Streams and escalation

- [gateways](gateways.md): Gateways keep the source's load independent of the fleet.
- [merged-shards](merged-shards.md): Any replica merges the shards' streams, so a cluster with gateways needs no heads.
- [upstream-comparison](upstream-comparison.md): A subscriber leaves a slow upstream by timing it against another.
- [stream-pacing](stream-pacing.md): Frames are sent by tick or on demand. Its thresholds by size are **superseded** by [gateways](gateways.md).
- [escalation-tokens](escalation-tokens.md): Each member owns a share of the tokens, and reissues one a second after its use.
- [refusal-latency](refusal-latency.md): Why refusals under lag were slow, and what made them quick.
- [outage-recovery](outage-recovery.md): **Superseded** by [read-path-redesign](read-path-redesign.md). The remedies for lag were delayed after an outage.
- [bypass-forms](bypass-forms.md): **Superseded** by [gateways](gateways.md). Bypass streams carried values or hashes.
- [regional-relay](regional-relay.md): **Superseded** by [gateways](gateways.md). One node relayed a region's bypass stream.
- [region-crossings](region-crossings.md): Few streams cross a region's link, and a crossing that gains nothing backs off.

## Overload and routing

- [admission](admission.md): The server measures its queue, and serves deferred reads newest first.
- [futile-refusals](futile-refusals.md): A read whose refusal saves little may wait longer, and handshakes yield to a backlog.
- [overload-start](overload-start.md): Why the start of an overload refused the tightest path.
- [overload-shedding](overload-shedding.md): The Redis and HTTP front ends refuse the oldest input of a backlog.
- [reply-memory](reply-memory.md): Each value is reserved from one budget before it is copied.
- [routing-by-state](routing-by-state.md): A node reports the share of reads that callers should move.
- [client-routing](client-routing.md): The Go client's failover and hedges share one retry budget.
- [recovery-load](recovery-load.md): Callers bound the load that recovery adds.
- [bounded-handshakes](bounded-handshakes.md): Work and memory before authentication are bounded.

## Protocols and clients

- [wire-protocol](wire-protocol.md): Every link has length-prefixed frames with call IDs. Its relayed bypass is **superseded** by [gateways](gateways.md).
- [front-end-service](front-end-service.md): The three front ends share one service of concrete types.
- [http-speed](http-speed.md): fasthttp serves HTTP, after a parser of our own.
- [stock-clients](stock-clients.md): Caches exchange their liveness, so `CLUSTER SLOTS` lists only usable ones.
- [client-read-path](client-read-path.md): The Go client touches fewer cache lines for each call.
- [adaptive-batching](adaptive-batching.md): The Go client holds requests by the measured cost of its writes.
- [client-local-cache](client-local-cache.md): A local entry is a stamped answer that is never renewed, and the cache is off by default.
- [client-wrappers](client-wrappers.md): Packed replies make reads cheap in Python and TypeScript.
- [script-client-watches](script-client-watches.md): Those clients watch through server-sent events.
- [signed-cookies](signed-cookies.md): The cookie's key derives from the token and the cluster ID.

## Commits

- [commit-path](commit-path.md): A deadline crosses each link as a timeout from the receiver's probe, and the leader grants credit.
- [commit-ordering](commit-ordering.md): Numbered batches give forwarded commits their order and a single effect.
- [commit-expiry](commit-expiry.md): Each hop bounds an attempt's delay on the receiver's clock.
- [commit-outcomes](commit-outcomes.md): The outcome of a failed commit is stated in fields, not in its text.
- [arrival-time](arrival-time.md): Marks in a socket's input bound when a write has arrived.
- [write-flow-control](write-flow-control.md): One measured delay limits the write rate.
- [compaction-debt](compaction-debt.md): Each store paces bulk writes before its compactions would stop it.
- [bulk-feeds](bulk-feeds.md): Feeds wait on the cache, behind checkouts. Its rules for lag are **superseded** by [write-flow-control](write-flow-control.md).

## Consensus and recovery

- [restart-rule](restart-rule.md): A member that cannot trust its disk counts toward no quorum, by a model-checked rule.
- [explicit-init-and-resume](explicit-init-and-resume.md): The operator starts a source, in place of timeouts.
- [stops-of-a-healthy-source](stops-of-a-healthy-source.md): Three stops stay, because a harmful execution looks the same.
- [leader-election](leader-election.md): Followers campaign on staggered timers of their own.
- [slow-leader](slow-leader.md): A leader hands over when its timers are much later than another member's.
- [raft-log-storage](raft-log-storage.md): The Raft log is in segment files.
- [snapshot-convergence](snapshot-convergence.md): A snapshot carries the later entries, so it can outlast the log.
- [waiting-for-replicas](waiting-for-replicas.md): A rebooted majority asks half of the replicas before it serves.
- [caught-up-members](caught-up-members.md): One test of a member's lag decides hand-over, election, removal and readiness.

## Storage, loads and backups

- [storage-engine](storage-engine.md): The change log is the write-ahead log, and the memtable is a hash index.
- [storage-reads](storage-reads.md): Keys are looked up in a row cache, and then in Pebble.
- [sorted-loads](sorted-loads.md): An import sorts its rows, and commits them concurrently.
- [import-marker](import-marker.md): An import chains its transactions through marker rows, so it detects a loss.
- [import-quoting](import-quoting.md): The meaning of quotes is decided once, from the whole file.
- [backup](backup.md): A backup is the rows at one index, and a restore makes a new cluster.
- [restore-in-place-of-init](restore-in-place-of-init.md): A restore takes the place of `source init`, so no key is ever falsely absent.
- [disk-space](disk-space.md): A store stays within twice its rows.

## Views

- [view-builders](view-builders.md): Builders hold views in pointer-free memory, with a log and checkpoints.
- [views-on-disk](views-on-disk.md): Large views move to the store.
- [computed-views](computed-views.md): The cache computes `card` from its own rows.
- [ordered-views](ordered-views.md): An ordered view is ordinary rows whose keys sort by rank.
- [typed-views](typed-views.md): A type checker on Expr's syntax tree replaces inference from spellings.
- [recorded-columns](recorded-columns.md): The settings hold each table's columns, and untyped views migrate.
- [view-failures](view-failures.md): A failed row is a contribution, which refuses whatever depends on it.
- [view-isolation](view-isolation.md): Reads use a clone of the view during a large change.
- [view-speed](view-speed.md): Five passes over a builder's processor time and memory.
- [view-memory-shares](view-memory-shares.md): A builder's views share its memory in any order.

## PostgreSQL

- [postgres-connector](postgres-connector.md): Each connector has a slot, and publishes only what a quorum has. Its handling of DDL is **superseded** by [postgres-table-isolation](postgres-table-isolation.md).
- [postgres-table-isolation](postgres-table-isolation.md): One table is reloaded alone, through logical messages.
- [postgres-online-changes](postgres-online-changes.md): Staged rows and status rows let DDL and large transactions age a table instead of refusing it.
- [changes-beside-the-present](changes-beside-the-present.md): A changed mapping or view is built beside the present one.
- [large-transactions](large-transactions.md): Most of a large transaction's delay is that of PostgreSQL's WAL senders.
- [postgres-fencing-and-upgrades](postgres-fencing-and-upgrades.md): `postgres check` requires a quorum or declared fencing.
- [postgres-floors-and-sessions](postgres-floors-and-sessions.md): `get_floor` raises an error rather than return an unconfirmed floor.
- [postgres-partition-filters](postgres-partition-filters.md): A dropped row filter is detected by its index entry.
- [postgres-table-owners](postgres-table-owners.md): Each table is read with its owner's privileges.
- [postgres-month](postgres-month.md): A month of a storefront's events, and what each refused.
- [postgres-inspection-rule](postgres-inspection-rule.md): Rows count only between two inspections of the same table.
- [postgres-load-bounds](postgres-load-bounds.md): A load is bounded in locks and bytes, and a feed does not restart it.

## Operation

- [control-plane](control-plane.md): The settings are one row of the source, which every node saves.
- [rolling-upgrades](rolling-upgrades.md): Skippable fields, service versions and a cluster version allow upgrades without a stop.
- [node-process](node-process.md): Each node is one process, with a data directory that names it.
- [cluster-up-and-joined-nodes](cluster-up-and-joined-nodes.md): `cluster up` forces no topology on joined nodes.
- [helm-chart](helm-chart.md): Each role has its own workload, and readiness outlasts the DNS cache.
- [security](security.md): Nodes authenticate by certificate, and clients by token.
- [monitoring](monitoring.md): The caller surveys every node, and names the highest layer that fails.
- [client-health](client-health.md): A path's state comes from what clients get.
- [read-telemetry](read-telemetry.md): Histograms count every key, with one lock for each batch.
- [verify](verify.md): An outside process samples the source, and compares every cache with it.
- [layered-layout](layered-layout.md): The packages form layers, and what the restructuring cost.
- [revoked-issuers](revoked-issuers.md): A revocation also ends the credentials that the token adds before the source has heard of it.

## Processor time

- [whole-mix-speed](whole-mix-speed.md): The mix is bound by memory latency, and feedback loops made stalls permanent.
- [mix-goodput](mix-goodput.md): What remains of the mix's cost, change by change.
- [write-cost](write-cost.md): What a write costs each node, against its roofline.
- [idle-cost](idle-cost.md): Streams without tight readers get a watermark only every 100 ms.
- [wakeups](wakeups.md): Fewer wakeups on lightly loaded nodes.
- [huge-pages](huge-pages.md): Huge pages for the heap raised the p99, and were removed.
- [time-on-one-machine](time-on-one-machine.md): Where a request's time goes, beside the least that it could need.
- [scheduler-threads](scheduler-threads.md): The supervisor divides a machine's cores among its nodes.
- [coalescing-by-rate](coalescing-by-rate.md): A cache's coalescing interval follows its rate, and what else gained nothing.
- [compressed-partitions](compressed-partitions.md): A full cache stores JSON rows without their shared text.
- [fill-cost](fill-cost.md): Which reads miss, and why only fewer calls make fills cheaper.
- [member-cost](member-cost.md): Members share syncs, and why direct I/O and timed frames failed.
- [stream-costs](stream-costs.md): A window without pointers, and the periodic work of nodes.
- [packets-by-kind](packets-by-kind.md): What the packets of a request are, and which could be removed.
- [starved-client](starved-client.md): A client's cost for each read and connection, in health and in an overload.
- [cost-of-bug-fixes](cost-of-bug-fixes.md): What the fixes in `bugs` cost in speed.

## Fleets

- [real-machines](real-machines.md): Power losses, clocks and slow machines on 21 virtual machines.
- [fleet-scale](fleet-scale.md): On the whole fleet, packets were the limit.
- [fleet-on-one-machine](fleet-on-one-machine.md): 841 nodes on 32 cores need priorities, so that gateways do not lag first.
- [small-fleet](small-fleet.md): On real machines, starved clients, handshakes and abandoned retries failed first.
- [full-fleet](full-fleet.md): Where the time goes on 821 nodes, and how one shard collapsed.
- [fleet-through-failures](fleet-through-failures.md): 821 nodes at 2 M requests/s, through the brief's failures.
- [capacity-extrapolation](capacity-extrapolation.md): The first limits at a billion keys, and at ten times the traffic.

## Testing and audits

- [replaced-tests](replaced-tests.md): What asserts each removed or loosened test of cd0fa5f today.
- [history-checker](history-checker.md): The checker looks each answer up in its key's timeline, without a search.
- [snapshot-checking](snapshot-checking.md): How the checker finds a batch that is not one snapshot.
- [distributed-checking](distributed-checking.md): Generators check their own stores, against the commit times of all.
- [load-generator](load-generator.md): An open-loop generator that shares its cores with the cluster.
- [scenarios](scenarios.md): A scenario is a Go function that injects faults and opens measurement windows.
- [fault-injection](fault-injection.md): Faults are a state file and a counter that every node maps.
- [simulation](simulation.md): A whole cluster runs on virtual time, with a patched runtime.
- [simulated-capacity](simulated-capacity.md): Computing is charged in virtual time, so a collapse shows.
- [audit](audit.md): The independent, model-labelled audits and their finds.
- [final-audit](final-audit.md): The runs after the bug fixes.
- [release-audit](release-audit.md): The runs before the release after cd0fa5f.
- [audit-after-681ca51c](audit-after-681ca51c.md): The runs before the release after 681ca51c.
- [limits-without-a-fix](limits-without-a-fix.md): Which limits have two executions that a node cannot tell apart.
- [bugs](bugs): One file for each bug, named like its script, with its cause, fix, test and cost.
- [explicit-init-and-resume.diff](explicit-init-and-resume.diff): The changed set-up of the independent reproductions.
- [contradictions-in-the-manual](contradictions-in-the-manual.md): The outcome of each contradiction and dropped promise in the manual of 681ca51c.

## Details and earlier figures

- [details](details): Thresholds and corner cases of [the read path](details/read-path.md), [the source](details/source.md), [operation](details/operations.md) and [limits](details/limits.md).
- [release-notes](release-notes.md): Every change of each release.
- [figures-4746816b](figures-4746816b): The evidence pages at 4746816b, with all runs.
- [figures-0b00a3f](figures-0b00a3f): **Superseded.** The figures of 0b00a3f.
- [component-figures](component-figures.md): Earlier figures of the source and the view builders.
- [baseline](baseline.md): The figures of v0.1.0, against which later versions are measured.
