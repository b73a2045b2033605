# Simulating a whole cluster

## Problem
Each role had fault tests of its own, but nothing ran all of them together with the client under every fault. A seed has to be
cheap, hostile and repeatable. `testing/synctest` gives virtual time to unmodified code, but it lacks three things:
1. A goroutine that waits for a mutex stops virtual time. No fault may therefore sleep in a call that can hold one, which
   excludes most disk latency and any pause at a clock reading.
2. It cannot pause a process: timers fire regardless.
3. The scheduler, `select`, maps and `math/rand/v2` are random, so a seed does not replay.

## Options
| option | verdict |
| --- | --- |
| Rewrite the roles as state machines on one event loop | Exact, but Pebble and the real concurrency would go untested. Not built. |
| Standard runtime; a pause blocks only network calls | Built, and used by `go test ./...`. A paused leader still steps down by its timer, which is the friendly case. |
| A watchdog that releases a pause when time stops | It would have to run outside the bubble, from where it may not wake a goroutine. Not built. |
| **A build overlay of the runtime** | About 15 lines. Runs of a seed often give the same log, byte for byte. It costs a full recompilation, and depends on the Go version. |

The first overlay seeded only the random numbers and turned preemption off, and runs still diverged within 1.5 virtual seconds.
The scheduler polls its global queue on every 61st switch, and goroutines outside the bubble shifted that count and took the
`runnext` slot. Both now depend only on the bubble's goroutines; the two changes were made together. I then took one pair of
equal logs for proof, but six runs of another seed gave five different ones: the scheduler shuffled batches of runnable goroutines
with its thread's generator. That shuffle is now off, which did not end the divergence: of six seeds run four times each, with
environments of different sizes, two gave one log and four gave four. With equal environments two of those gave two logs each. The cause
was maps with pointer keys, such as the children of a context, whose order follows heap addresses. The overlay now hashes a pointer by
the order in which it first became a key. Four seeds, run three times each with environments of different sizes, then gave one log each.

## Preemption
A cache filled a key from a bypass window while `ApplySegment` had released its lock, and no seed found it. Yielding was not what was
missing, since that code yields. No segment had the 256 changes after which it does, and no virtual time passed, so no read could arrive.
The build now reduces that constant to 2 and charges 1 ms a batch, and an unlock can stall its goroutine. A fixed probability would
spend all stalls on the hottest locks, so each call site has a budget of 1% of the time instead. Half of the lags also end with the
bypass streams cut, so that the catch-up overtakes them.

That was not enough, because a key that changes twice within one segment is hot, and so it is resident.

| attempt, with the guard removed | seeds that fail |
| --- | --- |
| Lag with many writes | 0 of about 120 |
| A feed before and after the cut, then 500 reads a second | 0 of 12 with small caches and a bypass with values |
| **The caches restart and get no reads until the catch-up is under way** (`overtaken-bypass`) | 1 of the same 12; 18 of seeds 1 to 600 |

The defect is now the negative control `stale-window-fills`.

## Cost of a seed
| version | CPU seconds, on an overloaded machine |
| --- | --- |
| Up to 18 nodes, all five views, 18 s of faults | 4.1 |
| Mostly up to 12 nodes, each aggregate view in one seed of four, 12 s of faults | 1.9 |

The profile is flat. Most of it is 50 watermarks a second on every stream, so the number of streams sets the cost. A quarter
is page faults, which is the price of running without garbage collection.

## What it found
| fault | cause |
| --- | --- |
| A source or replica that restarts on a full disk hangs at 100% CPU | `pebble.Open` waits for a flush that Pebble retries forever. |
| A view builder panics when it is stopped during startup | A nil map pointer. |
| Writes stay down for 7 s after the source has recovered from a power loss | The cache waited on a dead connection to the member that then won the election. The call now repeats every 500 ms. |
| A store does not open after a power loss during its previous start | Pebble's marker could survive without the manifest that it names. The directory is now synced in between. |
| The source never elects a leader after a voter reboots during a membership change | By the log, a learner held entries that the crashed leader had not synced, and the recovering voter demanded a log as recent. A learner's log no longer raises that floor (restart-rule.md). |
| The same stall while a member is being removed | The removed member had the longest log (restart-rule.md). |
| A change of the settings is reported as refused, but may be committed | The member could not save its own copy. That error is now retryable. |
| Every replica stays at one index forever | A power loss left the source's tables ahead of its unsynced change log, and so a gap inside that log. The publisher discarded the frame that reached the gap, but granted a snapshot only to a subscription that started at it. It now sends the changes before the gap. |
| A shard's only replica refuses fills for over a second after it finds a flipped bit | The delay between two rebuilds also preceded the first. |
| A store panics when its disk fails while it opens | A compaction outlived `pebble.Open`, and then wrote to the placeholder that stands for a file that could not be created. |
| Reads are refused 5 s after a shard's only cache has rebooted | The client's idle connection was half open. Clients now ping such connections. Retrying the read on a new connection would also do, but changes the hedging code. |

## What failed
- Sleeping in a refused `Create`, to slow Pebble's retries. The storage tests on virtual time hung, and the loop in `Open` never calls it.
- Pebble also retries flushes and table statistics in a busy loop until it is closed. That stops virtual time while the closing
  goroutine sleeps in a simulated sync, so a process's disk has no latency after its first error.
- Stalls brought that busy loop back: the goroutine that closes Pebble slept in a stall, and 2 seeds of about 130 hung. Delaying the simulated
  disk did not help, because a failed store refuses the call itself. The build now makes each of Pebble's background errors take 1 ms.
- The network reset a connection to a rebooted host only at a new write. A writer that was already blocked hung for 15 s, where TCP
  would retransmit and get a reset. One seed in 3,200 failed on that.
- Blaming a feed on a 256 KiB disk for a view that was refused after the faults. Stopping the feed for the final check changed
  nothing, so that was reverted. The builder waits 2 s for a bypass ticket from one source member before it tries anything else.
- Failing a directory sync. Pebble panics, which is a valid exit for one process but ends all the simulated ones.

## A wrong answer from Pebble's commit
One seed in 5,000 (2700, at commit 4a3648d) made a replica answer version 186 of a key at as-of 199, where the source had 187. Index 186 was a
transaction larger than the memtable, so the first guesses were about reading it: a reused iterator's `TrySeekUsingNext`, the order in which
`NewIter` loads its state, and the row cache. All were wrong. The culprit was the *next* large transaction, which had not been applied yet.

A `println` changes the schedule, but a conditional breakpoint in delve does not. At the bad read, the writer was stalled at the unlock in
Pebble's `commitWrite`. The visible sequence number was 1,494, and the only memtable left started at 1,723. Pebble v2.1.7 queues a batch of over half a memtable for
flushing before it publishes the batch. The flush had dropped version 187 as shadowed by a version that no reader could see yet.

A Pebble snapshot across the commit fixed it (commit 6029992), and `TestStoreReadsDuringStalls` failed within 30 segments without that. The store
has since stopped committing batches: it ingests tables, and a row stays in its own memtable until `Ingest` has returned.

## Changes of the checks
- The calm phase was repeated only if a node exited during it at damage that it found late. A replica rebuilds its store without an exit, and
  no system serves misses from its only replica meanwhile. For a while that repeated the phase too. It made a failing check looser, and is undone.
  A report of corruption without a flipped bit still fails the seed.
- The first version of `move-slots` started the calm phase when the source had confirmed the change. One builder learned of it 4 s later, after its
  upstream's watch on a dead connection had timed out, and was rebuilding during that phase. A node now counts as ready only with its current slots.

## Long runs
| commit | seeds | failures |
| --- | --- | --- |
| b32d680 | 1 to 10,000 | 3: the panic during `Open` (7091, 7764) and the half-open connection (6804). Both are fixed. |
| fd0f2fa | 1 to 4,643 | 0. The run ended at its time limit. |
| 8396917 | about 2,500, from 2,700 | 3: two late changes of the settings (below), and a deadlock of the simulation's backup with a link in Pebble's in-memory file system. It now uses `crashfs`. |
| adc1db3 | 4,281, from 4,900 | 0 |
| c7f964f | 1 to 600 | 0, at 1.38 CPU seconds a seed |
| 00f8c78 | 1 to 10,000 | 4, all of availability after the faults: 3284, 5325, 5889 and 5902 (below). |
| 4233fe3 | 1 to 500, and 299 others with a 256 KiB disk and a feed, those four included | 0 |

## What it found in the design with gateways
| fault | cause |
| --- | --- |
| A healthy cluster without gateways refuses reads if `max_bypass_bandwidth` is too low (4 of 400 seeds) | A cache stayed for seconds on a member whose frames waited for bandwidth. The member now says so, and the cache moves to a replica. |
| Reads are refused for 2 s after a burst larger than the log | Two heads followed each other, and crossed the gap only after the whole budget. A stream that has stopped now crosses it at the lag threshold. |
| A view is refused 3 s after its only builder has rebooted | Probes only answered frames, so nothing was sent on the half-open connection. A silent stream now sends probes. |
| A new `max_memory` empties a cache 5 s after it was confirmed | The same kind of connection held its watch of the settings. A watch now lasts 1 s, and an overdue one sends pings. |

## A gap in the log cost 500 ms in each layer
Seeds 3284, 5325, 5889 and 5902 all have a 256 KiB disk and a feed, so a burst can exceed every log. The first guess was a stream that returns to a
member without bandwidth, but 5889 has gateways and 5902 no bypass.

| seeds | cause | change | regression test |
| --- | --- | --- | --- |
| All four | A reset waited 500 ms for a candidate with the log, and a node sees the gap only when its upstream has reset. Two gateways, a head, a replica, a builder and a cache added up to over 3 s. | The delay is gone: every candidate is asked once more instead. An upstream that reports a truncated log gets no 250 ms backoff. | `TestGapCrossesSixLayersWithinLagThreshold` |
| 5325 | A builder's frame waited for bypass bandwidth, and no replica had the log any more. The stream stayed until the lag threshold, or until the member's log had gone too. | A throttled stream crosses the gap like a stopped one. | `TestStarvedStreamThatLosesItsLogResetsAtOnce` |

A few commits later all four seeds passed without a fix, so their passing proves nothing. The fix was therefore applied to 00f8c78 behind a temporary switch on
virtual time. With it off, 3284, 5325 and 5902 failed, and with it on after the faults they passed. That build gave 5889 another schedule, which passed either way,
so its diagnosis rests on its log. In 5325 the first caches of all regions had resumed `aisle_stock` at 18.46 s without a change, at 17.54 s with the first, and at 17.16 s with both.

The second survey takes 25 ms a candidate, so with over 20 candidates it is slower than the delay was. A candidate that does not answer still costs 500 ms in each layer.
A throttled stream now resets where waiting might have kept its content, but only if no replica has its log.
Counting the delay from the stream's last advance was not built: after a long partition it would reset on the first reply.

## Open
No failure is without a diagnosis, but 10,000 seeds have yet to pass on one commit.

Replay is not perfect. Ten seeds gave one log each in three runs, but seed 4341 at commit 4a3648d alternates between two logs, even in one environment.
The cause is not known.

## Seed 3591 exceeds the cap by one
The only failure of seeds 1 to 10,000 at commit a22ea87: 11 arrivals in the second from 4.479 s, with `max_rate` 10 and three members.
The seed alternates between two schedules, so replay it many times: 6 of 60 concurrent runs of `-child-seed 3591` failed.
Bypass streams were being opened repeatedly, and the configuration changed inside that second.

It was the measurement. The log dated an arrival at the member's next read or close of a connection. A publisher started its next read before it
counted a bypass request, so that request got the time of a later read, and the cooling has only 15 ms of margin. Two traces found a true peak of 10.

| way to date an arrival | verdict |
| --- | --- |
| Read the counter at each read of a connection | Late whenever the count follows the read. It also forbade stalls of source members wherever the cap could be reached. |
| Read it at each clock reading, or after `synctest.Wait` | Still a later event: a pause between the count and that event moves the arrival. Not built. |
| Decode the frames on the simulated link | A second copy of the protocol. Not built. |
| **Intercept the counter when it is registered** | The increment itself appends the time. Source members now stall in every seed that has stalls. |

The seed itself proves nothing any more: after the packages moved, it passed 24 of 24 runs with either log. `TestArrivalIsDatedWhenItIsCounted` covers the dating.
