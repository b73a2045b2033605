# Contradictions and dropped promises in the manual of 681ca51c

**Problem.** A model-labelled comparison of the pages found 23 contradictions, and promises that vanished when the manual was shortened.
Each was checked against the code by reading. The stronger promise wins where the product can keep it. *Open* means that it does not yet.

## Contradictions

| subject | outcome |
| --- | --- |
| A watch during a reload | [Fixed](bugs/outdated-table-refuses-watch.md). A watch ages and degrades as its keys do. |
| Rolling back; old Go clients | Both exceptions were of the upgrade from cd0fa5f. The promises hold from 681ca51c on, as the page now says. |
| Overwrites | The promise covers pauses within the cluster. A stock client's write that is delayed before it reaches the cache stays a [limit](limits-without-a-fix.md). |
| Other tables | **Open,** with the script `bulk-insert-ages-other-tables`. PostgreSQL decodes one stream. |
| Brief partitions | The table is outdated, as promised. The known issues have any remainder. |
| Reply time | **Open** on a saturated cache, with the script `many-card-readers-wait-past-timeout`. |
| Slow nodes | **Open,** with the script `sequential-clients-get-overloaded-remainder`. |
| `overloaded` | Another cache may answer if it has spare capacity. The table of codes was wrong. |
| Shedding writes | Both are true: the cache sheds none, and the source limits their rate. One sentence now has both. |
| `ErrUnauthorized` | The API was right. An earlier attempt can have committed before a revocation, and the client cannot then ask. |
| Request IDs | Consistent: a minute, plus 30 s for an attempt, within a retention of 100 s. A client's repeat is safe or refused. |
| The Go client's t | `MeasuredAt`, which is the last check before the call returns. No program can bound a pause after that. |
| Holding requests | Up to 8 ms. The API's comment was outdated. |
| Assumptions | P3 and P4 rest on those of P1 and P2, which the page now says. |
| A complete list | The known issues have gained the declared-lost majority and the old floors. A moved table is an assumption of P3, and needs `--force`. |
| Scripts | **Open:** several known issues have none. The page on testing no longer claims otherwise. |
| Members | The code has no rule of 1, 3 or 5. |
| A cache's disk | 256 MiB of partitions and 256 MiB of log, so 512 MiB. |
| Import order | Rows are sorted, and readers can see any part of a running import, as the manual says. |
| HTTP connections | **Fixed in the product.** HTTP takes the descriptors that the other ports cannot use, so 131,072 give 30,000. `TestDocumentedLimitGivesEveryPortItsMaximum`. |
| Capacity | The 3.1 M are arithmetic without the network. The page now names the measured limit beside them. |
| The lag figure | That run has no verdict, and missed its target of 99.99%. It was not repeated. |

## Dropped promises

| outcome | promises |
| --- | --- |
| Restored | `Age`, `Retry-After` and percent-decoding; the tightest `BUDGET` of a `MULTI`; `accepts_expires`; HMAC-SHA256 and `SameSite=Lax`; the URL's password; a handover within 1 s; `raft.corrupted`; the leader's restart last; line endings and byte order marks; no export during a restore; `'*'` for later paths; "Not live"; `/v1/topology`. |
| Already stated again | The limits on retries and hedges; a refused fill never goes to the source; the limits before `AUTH`; what `explain` prints; the order of one connection's writes. |
| Not restored, because they are no longer true | Those of removed features, and each that a known issue or a changed figure has replaced. |
| Not checked, so not restored | That a status has no keys or values; the details of connectors' versions and TOAST values; the 2 s of local entries; the relabeling of a delayed reply; views at their previous as-of; the storefront's own orders; the other limits of fills, frames and queues, which [the details](details/limits.md) list. |

## Suspects that are no bugs

| suspect | reason |
| --- | --- |
| The cookie's default key on an unsecured cluster | Whoever can ask for the cluster ID can also write every row. A forged floor affects only its own session, and escalations stay capped. The manual says when to set `Secrets`. |
| `import` removes the quotes of `"Organic"` | The file is valid RFC 4180, and a spreadsheet's export has the same bytes. `--quotes literal` keeps them. |
| `--allow-stale` saves part of a transaction | No running node has the rest, and the command says so. |
| The clock off Linux and macOS | No archive is built for those systems, and P2 names the assumption. The archives for arm64 have still never run. |

`source resume` now prints each member's applied commit index before it confirms the directory. It cannot know whether a later one exists.

## Left open, without an attempt

- `real-compares-as-decimal`: a view compares a `real` by its decimal text, and SQL by its binary value. The manual promises exact decimal arithmetic, and now states the difference. Binary values would change the rows of stored views. Such a comparison is [now refused](bugs/real-compares-as-decimal.md).
- `marker-bytes-refuse-row`: a `bytea` that starts with the marker of a failed row is refused, with an explicit error. Serving it needs an escape in stored values.
