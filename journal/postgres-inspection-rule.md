# Rows count only between two inspections that show the same table

## Problem

An inspection describes PostgreSQL's catalog at one instant. A load reads rows later, and the stream carries earlier ones.
`amendRecord` compared two inspections, and assumed that every stored row had come through the stream in a shape that explains
their difference. Model testers broke that assumption in seven ways at 681ca51c, and their random schedules failed 29 of 363 episodes.

## Rule

1. No read ends a load. A reload or a backlog waits for the records of an inspection after its last read (`loader.run`).
   The inspection after a snapshot takes no shortcut (`followsSnapshot`).
2. A shortcut explains the whole difference, or the table loads again.

| shortcut | what it must show |
| --- | --- |
| `ADD COLUMN` | The attribute count has grown by exactly the new columns, also if there are none. |
| a removed partition | The stream cannot have carried its changes after the removal. |
| an empty new partition | Its present size spares only the load. To spare the `Revision` too, it has been a logged partition since its creation. |

## Cost

`TestMonth` with `-month-rows 300000`, on four cores of a busy machine, in three alternating runs. "Before" is the code of
681ca51c. "After" also has other changes of this release.

| | before | after |
| --- | --- | --- |
| loads of a table, in each run | 2 | 2 |
| refused or degraded reads | 0 | 0 |
| the reload after a rewrite | 158, 183, 180 ms | 166, 158, 182 ms |
| the load of a new mapping | 602, 766, 420 ms | 690, 742, 565 ms |

The month has no migration that overlaps a load, so it shows none of the further loads that the rule causes.

## Options

| option | result |
| --- | --- |
| Reload at every removal beside a default partition, as a trial patch did | It loads more, and misses a published leaf that gets the key of any other leaf. |
| Raise the `Revision` for every new partition | Built first. `TestPartitionedTable` failed: the documented `CREATE TABLE ... PARTITION OF` would outdate its table, and refuse reads with a later floor. |
| Compare only the `xmin` of the partition's catalog rows | One transaction can create, fill and attach a table. So the check also compares `cmin`. |
| An event trigger that writes DDL to the WAL | It would order all DDL with the rows, but needs a superuser. |

The rule does not cover DDL that leaves no visible trace between two inspections. [A brief attachment](bugs/briefly-attached-rows-are-omitted.md) has its own check.
