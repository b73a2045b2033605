# Figures of the source and the view builders

These stood in the manual's pages on those roles until it was reorganized. They mix runs of 0b00a3f with later ones.

## Source

One shared virtual machine with 32 AMD EPYC cores and one disk. The scenarios run 18 processes in three regions 30 to 80 ms apart,
with 30,000 writes a second.

| | result | command |
| --- | --- | --- |
| Durable writes of one key, 12 cores for all nodes | 224,700/s (220,100 to 255,600 in three runs); 6.4 to 7.0 times etcd 3.7, at 32,000 to 40,000/s | `go run ./cmd/freshpath-benchmark writes --writes 200000` |
| Cores for 30,000 writes/s: three source members; all 18 nodes | 1.6 (1.5 to 1.9 in three runs); 6.3 (5.9 to 7.2) | `freshpath-benchmark scenario calm --read-rate 100 --duration 10s --no-check` |
| Leader paused, 20 times | Writes resume in a median of 835 ms, at most 951 ms. No read is refused. | `freshpath-benchmark scenario leader-pause --read-rate 50000` |
| Leader killed, 8 times | Median 574 ms, at most 633 ms. No read is refused. | `freshpath-benchmark scenario leader-kill --read-rate 50000 --duration 48s` |

The write benchmark needs `etcd` and etcd's `benchmark` tool on the `PATH`. failures.md has the figures of feeds.

## Views

On a virtual machine with 32 AMD EPYC cores. Changes are one-row transactions on uniformly random keys, and the CPU
time includes the log, checkpoints and garbage collection. Each view has 1 M input rows; the figures are medians of three runs
on 0b00a3f. Measured side by side, `aisle_stock` now applies 12% fewer changes per CPU second.

```sh
GOMAXPROCS=1 go test ./internal/role/view -run '^$' -bench 'Apply//=1M' -benchtime 1x -changes 1500000
```

| view | changes per CPU second | bytes per input row | backfill, rows/s | restart |
| --- | --- | --- | --- | --- |
| `aisle_stock` | 328 k | 91 | 480 k | 1.7 s |
| `open_orders` | 309 k | 108 | 550 k | 3.0 s |
| `best_sellers`, which is two views | 131 k | 110 | 290 k | 4.2 s |

With 10 M input rows (`-bench 'Apply//=10M' -changes 8000000`, one run, before rows were updated in place), `card` and `aisle_stock` were 1% and 11% slower than with 1 M, and
restarted in 25 s and 32 s.

| | result | command |
| --- | --- | --- |
| From a commit's acknowledgement to a cache hit, at 10 k writes/s and 100 k keys/s, without network delay | p99 11 ms for `open_orders`, 18 to 19 ms for the others | `go test ./internal/role/view -run '^$' -bench CommitToVisible -benchtime 1x` |
| One change of a row that 1 M rows join | Applied in 1.4 s, or 2.3 s with an aggregate above; no read waited over 40 ms | `go test ./internal/role/view -run '^$' -bench ReadsDuringFanOut -benchtime 3x` |
| A builder killed, paused and cut off, at 12 k writes/s and 400 k keys/s, with one builder a region | No refusal | `freshpath-benchmark scenario view-loss --scale 0.4 --keys 1000000 --duration 5s` |
| A top-k over a join of 2 M rows, added and then changed under load | Refused for 9.5 s each time; no other path was refused | `freshpath config apply` during `freshpath load --keys 4000000 --read-rate 10000 --write-rate 10000` |
| Resident memory of a builder with all default views, in that run | 1.18 GB, or 295 B for each key | `process_resident_memory_bytes` |

That memory includes up to 64 MiB of recent output for each view. At 295 B a key, 150 M keys on ten builders, as five
ranges of two copies, need at most 9 GB a builder.
