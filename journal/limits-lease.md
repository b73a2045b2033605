# A lease for the limits that leave a cache

## Problem

`config apply` waited for the nodes and for the Go client's local cache. A [watch](bugs/cut-off-watch-ignores-tightened-budget.md) and an
[HTTP cache](bugs/http-cache-outlasts-tightened-budget.md) hold a budget too, and the command cannot reach them. One that is cut off cannot tell a change from none, so it must stop in time.

## Options

Only the last was built.

| option | result |
| --- | --- |
| Report the change as pending for the old budget | Every tighter budget would fail, with or without a watcher. |
| A lease in each client | Three implementations, and none for a browser, a released client or nginx. |
| A lease of 2 s, as the local cache has | A watcher needs 1.4 s to notice a silent cache, so a failover would show as stale. `s-maxage` would be 0. |
| The cache lowers the budget of each watermark and HTTP lifetime to its age plus 5 s | Chosen. No client and no protocol changes. |

A source outage costs nothing, because the cache goes on renewing the lease. Every `config apply` waits 5.5 s in place of 2.2 s: it cannot know what an interrupted or concurrent run has stored.

"No client changes" was a wrong guess: a client must [let a slow caller renew the lease](bugs/lease-refuses-slow-watcher.md). Those of 681ca51c do not.

## What stays

- The TTL of a read is the rest of the budget under which it was answered. An application that keeps the value is not leased.
- A watermark waits behind its rows, so a change that needs over 5 s on the link ends the lease.
- Past the lease a watch can be degraded up to the old `max_stale`. That state has a label.
- A `delivery_reserve` near or above 5 s leaves a watch no lease once its age is over three times that.
