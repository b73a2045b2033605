# Computing `card` in the cache

**Problem.** `card` shares a floor with `price`, but came through a builder, and so ran one hop behind it. A session that had just read or written a price
had a floor that the stream of cards had not reached.

| option | outcome |
| --- | --- |
| Stream `card` from the builders, like any other view. | A read is one lookup, but it waits for the builder, and the cache stores a card beside its inputs. Return false from `IsComputedOnRead` to get this design. |
| **The cache computes each card from its own base entries on every read.** | Chosen. A read costs a lookup for each input and the join, and no builder's lag affects it. |

## Numbers

Both designs ran in turn at commit 24df112: `scenario calm --read-rate 150000 --duration 6s --no-check`, with the nodes pinned to 16 of 32 AMD EPYC cores.
The three rounds waited 58, 483 and 319 CPU seconds for the hypervisor, against 5 to 7 in quiet ones, so **they do not rank the designs by goodput or latency**.
Two runs of the computed design had not begun to measure when a timeout ended them at 40 s. Their output was not kept, and the cause is unknown.

| round | design | fresh, worst path | read p99, ms | cache hits | cores: builders, caches, all roles | fresh requests/s per core |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | streamed | 100% | 60 | 75.5% | 2.0, 4.9, 10.7 | 14,400 |
| 2 | computed | 100% | 219 | 80.5% | 1.6, 5.5, 11.1 | 13,700 |
| 2 | streamed, ended by the timeout | 95.6% | 264 | 72.6% | 2.3, 5.5, 11.5 | 13,200 |
| 3 | streamed | 99.1% | 223 | 74.8% | 2.5, 5.1, 12.0 | 12,700 |

The only pair suggests that the builders save 0.7 cores, and that the caches spend on joins what they save on a stream and its fills.

## What failed

The Valkey cache-aside baseline still asked the builders for cards, so half of its price reads were refused. Its test checked only that the answers were real.
The baseline now joins the inputs from a replica, and the test requires that no read is refused.
