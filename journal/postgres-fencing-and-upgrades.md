# What `postgres check` requires for failovers and upgrades

## A quorum or declared fencing

Without a quorum, no connector can tell [an unreachable standby from a promoted one](bugs/deposed-primary-remainder.md), or see [a moved address](bugs/moved-address-noticed-at-next-dial.md)
before its next dial. To require every server's answer would let one standby stop all reads, and to limit watermarks to the last dial raised ages to a second.
So the operator states the fact: `check` fails beside a standby unless commits need a majority, or `external_fencing` is set.

A standby shows as a second server in the URL, a physical WAL sender, or an idle physical slot. One that replays only an archive does not show.
Connectors do not enforce the rule, because a new standby would then stop a healthy cluster. With the declaration they accept a minority, and a cleared
`synchronous_standby_names`, which failover managers do routinely. The probes stay on.

## Generated columns and `pg_upgrade`

On 17, `check` set `REPLICA IDENTITY FULL` for a key that is wider than the primary key. With a stored generated column, 18 rejects that table's updates unless the publication
has `publish_generated_columns`, which 17 cannot set.

| option | result |
| --- | --- |
| A unique index on the key columns as the identity | It looks harmless, since the primary key implies it. But four clients that upserted the same rows `ON CONFLICT (id)` got 4 unique violations in 20,000 statements with it, and none without. |
| No wider identity, with an index from primary key to key in each connector | Not built. It doubles the connector's rows, and a reload would have to maintain it. |
| **Print that SQL only as a comment, and drop the publication before `pg_upgrade`** | Chosen. A snapshot follows an upgrade in any case. It also covers a generated column that is added later. For a table that is already published, `check` warns. |

The independent reproduction's set-up follows the new procedure. The regression script in `test/knownbugs` also upgrades a database that keeps its publication.

```diff
--- a/field/upgrade-to-18-fails-updates/run
+++ b/field/upgrade-to-18-fails-updates/run
@@ -24,0 +25,2 @@
+    case.config_file.write_text(CONFIG)
+    old_server.run_sql(case.check_database(old_server.url).stdout.replace("\n--   ", "\n"))
@@ -33 +35 @@
-    old_server.run_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
+    old_server.run_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots; DROP PUBLICATION freshpath")
```

## When a server is refused

Connectors also probe each standby of the URL for a promotion every 20 ms, and dial each address anew every
second. Ages omit a commit of a second primary that waits for no majority, until a probe has shown that server. A refusal outlasts a restart, and a change of the URL.

| a server is refused | until |
| --- | --- |
| if another has been seen on a later timeline, also one that is unreachable since | that host is a standby of this one again at the same address, or this one is accepted |
| without a quorum, if another has been a primary on the same timeline | the same |
| without a quorum, if its predecessor still runs as a primary, and no connector has followed it yet | 1.5 s after the predecessor has stopped |
| if its address has moved to a primary that is no promoted standby, such as a restored dump | it restarts or is accepted, or that primary, at another address of the name, is a standby again |
| if no address reaches it any longer, and one reaches a primary with an earlier timeline | an address returns, or that primary is accepted |
| if a node has commits of another history | the server is accepted, which causes a snapshot |
| if a connector with another URL has moved to such a server | this connector follows, or that one returns |
| if its `synchronous_standby_names` was cleared after connectors had published under it, without `external_fencing` | the setting is back, or the server is accepted |
