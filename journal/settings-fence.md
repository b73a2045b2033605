# The watermark as the lease of the settings

## Problem

Settings and watermarks traveled separately. A cache that got the stream but not a change kept its old budgets and tokens without limit, and `config apply` could not say when
an unconfirmed node would stop. [An isolated cache](bugs/known-16-unconfirmed-budget.md) cannot tell a change from an outage, so no change can be immediate.

## Options

Only the last of each table was built. The others were rejected on paper.

| when a version is required | result |
| --- | --- |
| By a lease of its own, shorter than the budgets | Ends all service in a source outage. |
| From the first watermark after the commit | Every cache stops for the member's poll of 100 ms, plus a parse at each hop. That refuses a path of 150 ms in a healthy cluster. |
| From 2 s after the commit | No read is refused when a change reaches a cache 1.5 s late, under a budget of 150 ms. The pending time is 2 s longer. |

| ages from forwards and escalations | result |
| --- | --- |
| Limit them to the age of the cache's stream, as for fills | A cache escalates because its stream is old. |
| The reply carries the watermark's version | A gateway merges the reads of caches with different versions, and every receiver needs a check. |
| The request carries the sender's version | Only reads of one version merge. The owner of the key and the member each make one comparison. |

A status reply needs no version, because it only ranks upstreams. The Python and TypeScript clients keep no limits, and an entry of the Go local cache keeps those of its answer.

The first guess for the pending time was the limit of the replaced configuration. A node can have missed several changes, so the settings store the longest limit that can still be in use.

## What stays

- The notices of the commands. With the default `max_stale` of 24 h, the fence alone would leave a cut-off cache that clients reach on an old budget or token for a day.
- The wait for settings at a start. An old disk and an isolated replica agree on an old version.
- A removed node whose address is silent [fails the command](bugs/revocation-succeeds-beside-removed-cache.md), until an operator declares it stopped.

## Evidence and cost

`TestCacheWithOldSettingsIsFencedOnEveryReadPath` fails in 12 of 12 seeds without the check of forwards, and in 12 of 12 without that of escalations.
A member reads the settings row five times a second. A node now uses new settings before it has saved them, so that a slow disk does not use up the 2 s.
