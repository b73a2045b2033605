# Keeping a store within twice its rows

## Problem
The manual asks for twice the rows and 1.25 GiB of log. A repeated feed in key order reached 6.9 times the rows, a snapshot never fitted beside an updated generation, and a store on a full disk stayed closed.

## Options
| option | result |
| --- | --- |
| Compact everything once the upper levels exceed half of the bottom one | Rejected by reasoning: one such compaction needs space for a second copy, when there is least. |
| A limit of 20 files in level 0 | Kept, with the next. A flush of a sorted feed has one to three files, so this is about the size that seven sublevels have for random keys. |
| A base level of 4 memtables instead of 16 | Kept. Pebble fills the base level to that size whatever lies below it, which was a whole copy of up to 1 GiB of rows. |
| Delete the old generation when a snapshot does not fit | Rejected by reasoning: the transfer can still fail, and a member would have to recover as after a lost disk. |
| **Shrink the old generation during the restore, one bottom table at a time** | Kept. It serves members and replicas alike, needs no size of the snapshot, and does nothing on a large disk. |
| Trim the log when a store opens on a full disk | First rejected, because Pebble must write to open, and a position that is only read may not be durable. [Added later](bugs/store-frees-nothing-at-start.md). |
| **Trim the log when the store fails for a full disk** | Kept. The process knows which flushes were durable. A store whose disk is too small for one compaction still needs more space. |

## Cost
`BenchmarkApply` overwrites random keys of 2 M rows, on four cores of a busy machine, alternating. Thousands of rows a second:

| value, and rows written | before | after |
| --- | --- | --- |
| 100 B, 6 M | 687, 637, 709 | 757, 704, 737 |
| 1,000 B, 1.5 M | 242, 242, 320 | 125, 259, 242 |
| 1,000 B, 5 M | 281, 307, 350 | 350, 340, 352 |

In the last row, compactions rewrote each row 1.11 to 1.25 times before and 1.19 to 1.40 times after. Stores above 2 GB were not measured.
`scripts/measure-load FRESHPATH 6000000 --sources 1`, which includes the more frequent garbage collections, committed 834, 486 and 623 thousand rows a second before, and 713, 676 and 673 after.
Its restore took 11.7, 14.5 and 10.6 s before, and 12.6, 14.0 and 15.6 s after.

## Result
A replica with the default settings on a disk of the documented size, through six feeds in key order and then two or three in random order, one run each:

| rows | disk | peak |
| --- | --- | --- |
| 421 MiB | 2,155 MiB | 1,800 MiB |
| 879 MiB | 3,070 MiB | 2,582 MiB |

Another file then took the free space and stayed. In the second run the replica reopened its store unaided, and the member exited and served again at its next start.
