# The client's local cache

**Problem.** A repeated read of a hot key costs a round trip although its answer is still within its budget.

**Choice.** An entry is an answer with its stamp. It is never renewed, and it serves a read only while its age is
within the budget and its as-of meets the session's floor. A hit raises the floor like any other answer.

- **Renewal by watermark,** as in a cache, needs the change stream in every client. Rejected: that is a cache node.
- **A floor per key** would let a session use older entries of other keys, but P3 orders a whole path.
- **Store.** The caches' own table maps memory with Unix calls, and the client also builds for Windows. It uses otter.

An entry can expire while the same call waits for its other keys. That call then reads every key again, because
refusing a key that a cache can answer would be worse. The routes carry each table's budget and view definition;
without them a tightened budget would not reach an entry for up to ten minutes.

## Checks
One region's client has the cache in the simulation. Seeds 1-60 pass. With the floor comparison removed, the
checker reports P3 violations in 6 of seeds 1-12 (a plan with one region has no such client).

## Why it is off by default
Answers are up to a whole budget old instead of about 100 ms. And a session that reads often gains little: each
answer from a cache lifts its floor above the older entries of that path. figures-0b00a3f/client-performance.md has the
figures for new sessions.

## Changes of the settings

A tighter budget or a new view definition applies to the entries once `config apply` has succeeded. The client never takes settings from a cache that is behind its own. If a cache has not
heard from the source for 1 s, it asks up to five others, and keeps the newest settings. It uses no entry while it has not heard from a cache for 2 s.
