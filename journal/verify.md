# Verifying the bound from outside

## Problem

In production the only evidence of the bound was the age that a cache reports itself. The checker of `freshpath load` needs every writer's history,
and overwrites keys. A model-labelled adoption review had to write its own sampler and canary.

## Options

Only the chosen design was built. The others were rejected by argument, and have no numbers.

| option | why not |
| --- | --- |
| Read a key from the source and from a cache, and compare after the budget. | A hot key has changed again by then, so the comparison needs retries, or misses the keys that matter. A budget of 10 minutes gives no verdict in a short run. An age that is understated within the budget never shows. Source reads take escalation tokens. |
| A canary alone. | It writes, and tests one key. It finds no wrong fill, absence, page or view. It is kept as an option, because only it proves ages on an idle cluster, and includes the source's own stream. |
| Compare the reported age with that of the verifier's own watermarks. | Both come from the same arithmetic, which two negative controls break. |
| Take views from the builders' streams. | A builder with wrong inputs or a wrong checkpoint would be its own reference. |
| One subscription for all tables. | A view without its input's hash tag needs all slots of that input, which would make every table's sample as large. One table's status row would end all samples. |
| **A versioned copy of some slots of each table, from a source member.** | Chosen. |

Every answer has an as-of, so the copy decides it exactly, however hot the key. Ages need only the verifier's clock: a commit that it has received at T was committed by T,
so an answer that lacks it, to a request sent at S, is at least S - T old. Any delay of the verifier lowers that bound, and so raises no alarm. One timeline serves all tables.

A view's copy is a `dataflow.Pipeline` with the sample's slots. It shares the evaluator with the builders, and none of their state.

## Decisions within it

- **No pruning.** A sample keeps every version, and ends at its memory limit. The next has an eighth of the slots if that took under a minute, or twice as many if it used under a quarter.
- **A status row ends the sample.** Staged rows and added fields would otherwise need the builders' logic a second time. The next snapshot has resolved rows. While a table is outdated, only ages are checked.
- **The configuration is a fact that the cache states.** It must report the audit's version before the read and again after a mismatch. A changed view or a loosened budget would otherwise be an alarm.
- **SQL is compared with the copy, not with caches.** A query has no commit index. Its row must be one of the copy's versions between the position before the query and a watermark from after it,
  so hot keys need no retry. A random heap page adds rows that the connector could lack.
- **HTTP, not the Go client**, which hedges to other caches.

## Results

Each negative control ran on real processes for 12 s, with 1,000 keys and up to 800 writes a second. The first run found each, and the same faults without the defect gave no violation.

| defect | trigger | kind |
| --- | --- | --- |
| `age-from-receive-time`, `age-from-wall-clock` | A delay of 400 ms under a budget of 5 s, and a clock offset | `age` |
| `unguarded-fills`, `stale-window-fills`, `unjoined-partitions` | An emptied cache and a lagging replica | `value` |
| `omitted-page-rows`, `mixed-snapshots` | The same | `page`, `snapshot` |
| `false-absences`, `dropped-watch-events` | Writes alone | `value` |
| `trust-old-disk` | An old disk, beside a member that had missed the same commits | `history` |

`no-escalation-cap` changes no answer, and is not checked. A row that `pg_surgery` removes without a logical change is found as `sql`.

No false alarm arose in these runs, which shared four busy cores:

| source | faults | duration | checked rows | undecided |
| --- | --- | --- | --- | --- |
| Embedded, 24 nodes, with the canary | `scenario random` at 300 reads and 300 writes a second, about 170 episodes | 30 min 37 s | 1,598,553 | 0.3% |
| The same, with `--max-memory 4MiB`, so that samples end often | The same | 30 min 37 s | 782,877 | not recorded |
| PostgreSQL, 7 nodes, with the canary | 186 node faults, database crashes, migrations and staged transactions, from an ad hoc script | 22 min | 1,208,646, and 51,792 with SQL | 0.5% |

No run had a standby's promotion or a declared loss. The highest age that a commit proved on the paths of 2 s and 5 s was 1.66 s and 4.47 s.

## Cost

With 2 million rows in two tables, a secured cluster and the defaults, 30 s checked 49,925 rows. They took 5.5 CPU seconds and 211 MiB, and 4.2 CPU seconds more than idle on the source member, on four shared cores.
The tables settled at 256 slots. The member's cost is that of the snapshots, which visit every key of the table, because keys are not stored by slot. A snapshot that seeks past the partitions
of other slots, or a first sample that is sized from the table's row count, would cut most of it.
