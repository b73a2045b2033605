# How a builder's views share its memory

## Problem

Whether views fitted depended on their order. A disk got its share of `builder.max_memory` when it was opened, and kept it. Past the limit, the builder dropped
the loading view at once, although another view, or that load itself, was about to move to disk.

## Decision

Each copy of a view has an equal share of half the limit. Prepared views and the second copy of a rebuild count. A view may exceed its share until less than a quarter
of the limit is free. It then moves to disk, or reopens its disk with the share. A view that would pass the limit waits up to 30 s for those that are about to shrink,
and only then is one dropped. A waiting view cannot shrink, so none waits for it.

With four views added in turn under 128 MiB, the caches were 64, 32 and 21 MiB and one view was dropped. They are now 16 MiB each.

## Options that were not built

| Option | Why not |
| --- | --- |
| Resize the caches in place | Pebble's block cache allows it, but the row cache is one mapping that readers use without a lock. |
| Restart the worker with a smaller disk, as after a lower limit | It refuses the view's reads until it has caught up, on all copies at once. A reopened disk only delays them. |
| Shrink at each change of the count of views | Each added view, however small, would empty the caches of all others. |

A disk does not grow again when a view is removed, until the builder restarts.
