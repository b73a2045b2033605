# Histograms, the slow log and traces

**Problem.** An operator saw a path's present age, but neither the ages that clients were served nor their latency, and no trace showed a refusal. The hit path could pay 1% for them.

## Decisions

- **Every key is counted, without sampling.** A sample would miss the rare old answer that the histogram is for, and show nothing after ten reads.
- **One lock for each batch, and plain additions.** `prometheus.Histogram` has no weighted sample, so 32 pipelined keys would take 64 calls with atomic operations. It was not built.
  Each processor keeps to one `Recorder`, and a scrape adds them up.
- **Keys are grouped by their definition ID and watermark,** which every protocol has in its items. Only the first key of a group is resolved and classified.
- **Latency starts at the kernel's timestamp,** so it includes the queue. `GetArrivalTime` was unfit: it is a bound for the deadline of writes. A Go client's read starts at the estimate that admission uses.
- **The threshold is `CONFIG SET`, as in Redis.** A key in the configuration would have needed a cluster version. It is lost at a restart.
- **No entry of the slow log is replaced within a second.** In an overload every read is slow. Even at that limit of 128 a second, the log took 0.3 to 0.5% of six caches that shared about one core.
- **A tracer runs after the last check of the ages,** so a blocking exporter could have made an answer silently late. Python and TypeScript check again after the span. Go's `Result` lacks `max_stale`,
  so Go repeats a read whose answer may have expired. A hook on its own goroutine would have lost spans at exit.
- **Go's hook gets no keys or results,** which would then escape to the heap in every program. The adapter is a module of its own, so the main `go.mod` has no OpenTelemetry.

## Cost

The share of a cache's CPU samples, kernel included, under the recording functions: `perf record -e cpu-clock -g`, three times, on four cores of a very busy machine. It omits cache misses that they cause elsewhere.
Goodput could not resolve 1% there.

| load | share |
| --- | --- |
| The Betterfield mix, 3,000 requests/s from 200 Go clients with TLS, one cache | 0.85 to 0.90% |
| `GET`, 50 connections | 0.71 to 0.83% |
| `GET`, pipelines of 32 | 0.65 to 1.04% |
| `MGET` of 10 keys that alternate between two paths | 1.19 to 1.35% |
| The same in pipelines of 16 | 1.89 to 1.99% |

The last two miss the target. The first version added each run of equal keys to its histogram, and took 1.8 to 2.3% and 3.9 to 4.6% there. Counts are now published once for each batch.
By `cachegrind`, finding the path by its ID instead of the key saved 70 instructions a batch, and keeping the scan of the keys out of line saved 100 for 32 keys.

## What remains

- Commits are in neither the histograms, the slow log nor the spans.
- A key that is answered counts as served even if another key fails its `MGET`.
- Cache and client spans are not linked, since no protocol carries a trace context.
