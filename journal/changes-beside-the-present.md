# Changing a mapping or a view without a refusal

## Problem

One more name in `columns` refused a table for its whole load, and a changed view was refused for its backfill. Nothing said so beforehand.
All finds below are model-labelled.

## A mapping

| option | outcome |
| --- | --- |
| Stage the load, and let the table age, as [for DDL](postgres-online-changes.md). | A few lines, but a path without `degrade` is refused once the load outlasts its budget. |
| Load a private copy, and rename it. | Every layer would still have to replace each row at one index, which needs staged rows anyway. |
| Derive the earlier value from the new one. | It fails for a removed column, another `value`, and an omitted TOAST value. |
| **Convert each change under both records, into the two values of one staged row.** | Chosen. The earlier record keeps its token, so a transaction that spans the new record continues its log. |

Four cases needed a rule.

- A spanning transaction has keys without a next value. Writing them voids their patches, so its commit restarts the load, which has waited for it anyway.
- An upstream used to answer with the previous value alone. For an outdated table the cache then applies the staging from its window. For a current one no change
  follows, and the entry would outlive the switch. Upstreams now answer with both values.
- A view that names a new column would read null from the earlier rows. The views are compiled with both mappings, and those that differ are blocked until the switch.
- DDL can alter a column that only the earlier mapping has, so the catalog describes both. Any such difference ends the earlier mapping, and refuses the table.

Another `key` or `from` still refuses the table. Caches check keys against the new settings at once, so the earlier rows would make each new key a fresh absence.

## A view

| option | outcome |
| --- | --- |
| Store both definitions, and let the leader switch once the builders report. | It survives the command, but needs a new part of the settings, a cluster version, and rules for each concurrent change. |
| Only the builder keeps the earlier view. | Caches have the new definition, and so ask for the other fingerprint. |
| **The command lets the builders build it under a lease, and then stores the file.** | Chosen. No stored format changes, a restarted builder gets the next call, and an old one is skipped. |

The switch is that of any setting. The builder keeps the replaced view for 5 s, for caches that get the settings later. The costs are the memory of both views,
a command that runs for the whole backfill, and caches that start the view empty.

`config plan` is the same change as a dry run on the leader. On PostgreSQL it calls the reconciler's `planRecords`, and writes nothing.

## Wrong answers of the staged rows

An independent test found five, each now with a test. Three came from a row whose meaning changes without a change of its key: a dropped added column,
an added one after two switches, and the entry in the leaf index of a row that a scan had missed. One was the order of a removed partition's deletes, and one the delimiter of `box`.

## Not done

- A view of a newly mapped column is refused during that load, even if it replaces a view that fits the earlier mapping. Two applies avoid that.
- A staged transaction, a new partition or a further mapping during the load ends the earlier mapping.
- A view that reads a changed column, or whole rows, ages while it applies the switch. One that reads none holds no row back. Before that rule, an unread column
  of 210,000 prices aged three views to 14.7 s on four busy cores; that run was not repeated.
