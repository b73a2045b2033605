# The start of an overload

**Problem.** At twice the capacity, `scenario overload-by-path` refused 5 to 8% of the reads of the tightest path, all in the first seconds.
[The first guess](routing-by-state.md#what-remains) was diversion to regions of unknown state. But one region alone did it too.

Real figures are single runs on four cores of a busy machine. *Model* is `capacity_test.go`.

## Causes
One cache had 40% of a core, and got 50,000 reads/s from 100 clients for 5 s. A trace of its controller in each 50 ms showed:

1. While reads were deferred, receiving them took the whole core. The goroutine that serves them ran one small group for each turn of the event loop, so every rank starved.
2. The lowest starved rank becomes the marginal one, so the backlog of order status was refused with the rest.
3. The 30,000 refusals had a timer, a goroutine and a write each. They stalled the node for 300 ms, which made a second backlog.

| build | order status fresh | answered p99 | goodput/s |
| --- | --- | --- | --- |
| 1a07d86e | 31.7% | 319 ms | 16,100 |
| Before, with event loops and ranks | 80.1% | 823 ms | 20,700 |
| The lowest ranks stay in order, deferred reads get an equal share of time, and one goroutine refuses the backlog | 100% | 226 ms | 22,000 |
| Also the pause below, and refusals that share writes | 100% | 199 ms | 21,500 |

The parts of a row were not measured apart.

| option | result |
| --- | --- |
| Ranks of up to half of the reads stay in order | They filled the capacity, and the tightest path had 97.2% (model). The limit is 40%. |
| Deferred reads take turns with the connections throughout | The sockets' queue stayed at 80 ms, and the p99 of the first 2 s was 815 ms (model). With a pause while ordered reads wait over 20 ms, it is 119 ms. |
| The last protected rank is demoted at 20 ms like the others | Where receiving costs 30% of a read, 380 of its reads were refused while its queue drained slowly (`controller_test.go`). At 150 ms none is. |
| A probe before another region is used | The p99 of the first 2 s fell from 268 to 115 ms at twice the capacity, and from 282 to 157 ms at 1.3 times (model, three regions). The first hedge to a region waits one more round trip. |
| Hedges of the backlog are refused first | A caller waited for its hedge after the first refusal. The slowest refusal was over 850 ms in 7 of 8 runs, and is under 800 ms in 24 of 24 (model). |
| The delay is measured every 25 or 15 ms instead of 50 | The p99 of the first 2 s fell from 99 to 57 ms with either (model). At 25 ms a burst of pipelines was refused, and repeated stalls gave a delay of 916 ms instead of 220. Not kept. |
| Refusals sooner than 600 ms | Not tried. [That refuses a fixed set of callers](admission.md#newest-first). |

## The scenario
| `overload-by-path --scale 0.05` | order status fresh | answered p99 | goodput, % of the peak |
| --- | --- | --- | --- |
| Before, and after | 94.2%, 98.3% | 803 ms, 1.16 s | 167, 143 |
| The same with a busy loop on the nodes' core | 91.9%, 100% | 963 ms, 334 ms | 142, 133 |

The generator had three cores, and was late by up to 350 to 590 ms, which counts as latency. These runs therefore cannot show whether the nodes meet 50 ms.

## Event loops
`freshpath-benchmark overload --keys 100000 --write-rate 3000 --depths 1 --duration 1s`, three alternating runs:

| | fresh replies, % of the capacity | their p99, ms | highest stream age, ms |
| --- | --- | --- | --- |
| MGET, 1a07d86e | 164-198 | 37-39 | 34-44 |
| MGET, with loops | 181-199 | 13-85 | 84-111 |
| HTTP, 1a07d86e | 120-132 | 1,761-2,310 | 28-35 |
| HTTP, with loops | 128-147 | 1,352-1,966 | 95-125 |

At a fifth of the capacity the stream ages were already 22 and 62 ms, so only a part of that difference comes from the overload.

## What remains
- Reads are served in order for the first 150 ms. Over 2 s, the answered p99 is about 100 ms (model).
- A generator that is short of processor time holds requests back, and so resembles a fixed set of callers. In one run the nodes deferred reads for 6 s, and then refused up to 19% of order status for 2 s.
- Pipelined HTTP has a p99 of about 2 s at twice its capacity, as before.
