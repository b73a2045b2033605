# On PostgreSQL, confirm floors and session settings

## Floors

`get_floor` gave wrong floors in two ways. Inside a writing transaction, 49 of 50 reads at its floor missed the write (a model-labelled adoption test).
Without a connector it returned an unconfirmed floor, which [lost commits satisfied](bugs/floor-after-memory-rollback-remainder.md) after a memory rollback.

| without a confirmation | result |
| --- | --- |
| Return the floor, as cd0fa5f did | Wrong after a rollback. A read at that floor is refused until a connector returns in any case. |
| Return `NULL` | Not built. A caller that treats an absent floor as no floor, as our own test harness does, reads the lost row. |
| **Raise an error** | Chosen. It had been [undone once](bugs/floor-after-memory-rollback.md) because it failed the application's SQL. Now that a writing transaction gets no floor, it can abort no write. |

A wait of 5 s for each call would fill an application's pool in a long outage, so the call fails at once after all slots have been inactive for 5 s.

`pg_current_xact_id_if_assigned` misses `WITH u AS (UPDATE ...) SELECT get_floor()` and `INSERT ... VALUES (get_floor())`, which call the function first. The function
therefore also looks for its own `RowExclusiveLock`. To make the rest of the transaction read-only was rejected: a driver without autocommit asks for the floor in the transaction of its next write.

The median call took 4.8-4.9 ms, as in cd0fa5f (three alternating runs of 200 calls, one connector, four cores of a busy machine).

`check` reports the old function as an error, since a warning would print "ready" over wrong floors. One independent reproduction needed that SQL in its set-up:

```diff
--- a/failover/upgrade-loses-writes-between-stops/run
+++ b/failover/upgrade-loses-writes-between-stops/run
@@ -65,2 +65 @@
-    if cluster.check_database(CONFIG).returncode != 0:
-        raise RuntimeError("the new postgres check fails")
+    cluster.prepare_database(CONFIG)
```

The first run of the connector's tests on PostgreSQL 17.10 failed nine of them: a standby that is promoted before its first restartpoint after the setup
has a zeroed `confirmed_index`, which stopped every connector for good. Plain SQL shows the same on 17.10, and not on 18.6. `ALTER SEQUENCE RESTART` fails too, so a connector now has
a function recreate the sequence.

## Session settings

A pooler that ignored `extra_float_digits` made connectors serve rounded numbers. To refuse such poolers would refuse working setups, so every connection
repeats its startup parameters as SQL. A comparison in that same message could not fail. Instead the connection records its backend and the settings that shape values and commits,
and each heartbeat, each statement of a load and `check` compare them. A dropped `search_path` cannot be repeated, because names resolve in the default one, and is refused.

Behind PgBouncer 1.18 in session mode, with replication connections routed past it, `check` passed and a reload gave the exact number. In transaction mode on an idle pool `check` passed too, and the table
was still refused 2 s into its reload. That mode stays unsupported.
