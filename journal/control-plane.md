# The control plane

## Problem

Roles read the configuration and the topology as values that can change, but each node loaded them once from its own files.
Budgets could differ between nodes unnoticed, and adding a node meant restarting all of them.

## Decision

One document is a row of the source, `_system:settings`. The leader edits it with a version condition. Members read the row five
times a second, heads hold a call open to a member, and every other node holds one open to a head. Each node saves it before use.

All nodes confirmed a change in 0.19-0.20 s at 50 nodes and 0.45-0.47 s at 206, including the command's own status requests.

## Options that were considered and not built

| option | why not |
| --- | --- |
| A private row (first byte zero) | Commits refuse such keys and each member keeps its own, so it needed a new log entry type, and another mechanism for PostgreSQL. A table name that the configuration cannot declare hides the row as well, and any database stores it. |
| In the change stream only | Subscriptions filter by slot and table, caches resume without a snapshot, and a lagging stream would delay the change that routes around it. |
| Editing in the command, with compare-and-set | Of n nodes that join at once, one wins each round. The leader applies small idempotent edits instead (`TestConcurrentJoinsAllTakeEffect`). |
| A route on the HTTP address | Caches share that address with clients. Changes use the node protocol. |
| Draining each node for a rolling restart | A drain moves the ownership boundaries of the whole cache group, twice, and needs the source. Failover alone refused nothing (below). |

## Details that mattered

- **Two versions.** A stopped cluster whose ports changed cannot reach its source to be told. `--force-topology` lets a file with a
  higher topology version win, and the leader then stores it. With one version for the document, that file would also have
  reverted the configuration.
- **Standby nodes are a second list,** not a flag in the first. No role's routing code had to learn about them.
- **The source check uses Raft's voters,** not the previous topology. Otherwise three quick edits replace all members before one has caught up.
- **An empty source member does not fetch settings.** A dial adopts the peer's cluster ID, and members that are all empty must not
  bootstrap with an old ID.
- **Generated names hold the topology version.** The lowest free number, the first design, reused the name of a removed node that was still running.
- **A starting node asks three heads first,** for at most 500 ms, so a wiped cache does not serve with the looser budget of its file.
  That alone failed behind a slow link ([audit](audit.md)), so a cache also refuses reads until some node has vouched for its settings.

## What went wrong

- The first wait for confirmations polled in rounds. One paused cache stretched the first round to the timeout, and 11 healthy
  nodes were reported with the versions of that round. Each node now has its own poller.
- The configuration was stored as the file's bytes in a JSON string, which mangles UTF-16. It is converted first.
- A cache that had just become ready refused misses for up to 50 ms, on a survey of upstreams from before. A restart test on virtual time found it.

## Membership under load

`TestMembershipUnderLoad`: 19 processes, 5,000 read requests and 1,000 writes a second, 19 steps.

| run | reads | refused or degraded | slowest write | checker |
| --- | --- | --- | --- | --- |
| Beside a whole-machine benchmark of higher priority, which began during the last step | 467,413 | 0 in 18 steps, 2,304 in the rolling restart | 4.7 s | failed: 115 reads returned over 100 ms late in the starved load generator |
| With the machine's priority | 376,535 | 0 | 138 ms, replacing the leader | 0 violations |
| Later code, again beside benchmarks of higher priority (read p99 1.5 s before any change) | 736,704 | 39,386 in 4 steps, 32,773 of them in the rolling restart | 4.9 s | 0 violations |
