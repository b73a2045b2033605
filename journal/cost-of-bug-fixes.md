# What the fixes in journal/bugs cost in speed

Each file in [bugs](bugs) has its own cost in availability and formats. This is the cost of all fixes through d70c1fd together, against a95a575:
three alternating runs of each commit on an otherwise idle virtual machine with 32 AMD EPYC cores.

| load | a95a575 | d70c1fd | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 16,789, 20,057, 18,387 | 18,152, 18,299, 16,973 | 0.99 |
| Pipelined `GET`/s | 886,328, 957,969, 877,193 | 861,605, 942,618, 832,726 | 0.97 |
| Pipelined `SET`/s | 192,678, 207,727, 192,641 | 161,838, 171,910, 162,048 | 0.84 |

The mix is `scripts/measure-mix FRESHPATH 100000 30000`, and was 100.00% fresh in every run. The other two are
`redis-benchmark -r 100000 -c 32 -P 16` of `price:__rand_int__` on one cache of `cluster up --regions 1`, with 1 M writes and then 8 M reads.

Only the loss of `SET`s is outside the ranges. It was not profiled. The likely cause is the history of written keys that the cache and the leader now keep
for [a stock client's writes](bugs/stock-retry-overwrites.md); the mix commits through the Go client, which needs none.

An earlier comparison of the mix, at f49c471, gave a ratio of 1.02. Its machine waited for its host's processors, and one run of each commit was below 99% fresh.

## From 7571966 to 6fe735e

These fixes added heartbeats, lineages, and the checks of overtaken writes. The loads are the same. The machine's processors waited for their host's for 227 to 614 s in each run of 58 to 97 s,
so the figures are below those above, and resolve no small change.

| load | 7571966 | 6fe735e | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 13,821, 7,069, 13,870 | 13,807, 13,483, 14,683 | 1.00 |
| The mix, fresh share | 99.83, 29.07, 98.89% | 100.00% in each | |
| Pipelined `GET`/s | 343,864, 623,004, 716,140 | 538,793, 670,747, 682,944 | 1.08 |
| Pipelined `SET`/s | 57,521, 60,288, 44,976 | 40,912, 81,327, 120,438 | 1.41, with overlapping ranges |

## All fixes through 025b523

This machine did not wait for its host. The mix was 100.00% fresh in every run.

| load | a95a575 | 025b523 | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 17,613, 20,418, 17,528 | 15,847, 17,608, 15,427 | 0.90 |
| Pipelined `GET`/s | 896,660, 922,084, 975,253 | 947,867, 915,227, 937,756 | 1.02 |
| Pipelined `SET`/s | 205,044, 208,681, 211,461 | 166,861, 169,866, 167,898 | 0.80 |

The mix was lower in each pair of runs, by 10 to 14%. That was not profiled. The likely causes are the poll of the heartbeats' socket for each group of reads, and the lineage in each fill.

## From 81ca486 to d033e10

These fixes added the probe of a long pipeline, the comparison of histories between members, and limits of memory. The mix was 100.00% fresh in every run.

| load | 81ca486 | d033e10 | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 15,864, 15,987, 17,471 | 16,437, 17,159, 16,900 | 1.06 |
| Pipelined `GET`/s | 914,181, 869,093, 965,368 | 949,442, 926,355, 997,382 | 1.04 |
| Pipelined `SET`/s | 173,100, 149,566, 170,823 | 170,648, 170,184, 178,540 | 1.00 |

Each median is inside the earlier commit's range. None of these loads has a pipeline long enough for a probe.

## All fixes through a75f990

The mix was 100.00% fresh in every run.

| load | a95a575 | a75f990 | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 18,420, 20,307, 20,125 | 16,112, 17,181, 16,350 | 0.81 |
| Pipelined `GET`/s | 919,435, 923,788, 892,857 | 932,618, 947,531, 841,662 | 1.01 |
| Pipelined `SET`/s | 195,427, 205,381, 209,424 | 165,948, 177,085, 152,952 | 0.81 |

The mix was lower in each pair of runs, by 13 to 19%. The fixed commits' figures overlap those of the two sections above; those of a95a575 were higher on this machine.

## All fixes through 3160d8d

The mix and the two pipelined loads ran on separate machines. The fresh share of the mix was not recorded.

| load | a95a575 | 3160d8d | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 19,428, 19,974, 19,311 | 14,947, 16,613, 16,226 | 0.84 |
| Pipelined `GET`/s | 863,092, 946,298, 939,629 | 879,798, 946,410, 973,828 | 1.01 |
| Pipelined `SET`/s | 197,161, 195,733, 220,702 | 167,673, 179,179, 187,336 | 0.91 |

## From af8caa3 to 02b9c15

These fixes changed the leader's check before each proposal, the consensus transport and the evaluation of views. The mix was 100.00% fresh in every run.

| load | af8caa3 | 02b9c15 | ratio of medians |
| --- | --- | --- | --- |
| The mix, fresh requests/s per server core | 14,357, 15,988, 16,406 | 15,741, 16,658, 15,745 | 0.98 |
| Pipelined `GET`/s | 853,789, 887,607, 928,613 | 858,738, 843,526, 926,569 | 0.97 |
| Pipelined `SET`/s | 146,671, 148,765, 171,999 | 154,416, 160,205, 166,472 | 1.08 |

Each median is inside the earlier commit's range.

## From 681ca51c to 60f5695e

`scripts/measure-fleet-shape`, alternately on one machine. Every run was 100.00% fresh.

| load | 681ca51c | 60f5695e | ratio of medians |
| --- | --- | --- | --- |
| The fleet shape, fresh requests/s per server core | 13,953, 13,378, 14,877 | 13,292, 14,518, 13,428 | 0.96 |

That median is inside the earlier commit's range. The Redis protocol, HTTP and the other clients were not timed.

## From 681ca51c to e4a311e7

These include the work on speed. Three runs of each commit alternated on an otherwise idle machine.

| fresh requests/s per server core | 681ca51c | e4a311e7 | ratio of medians | p50 |
| --- | --- | --- | --- | --- |
| `scripts/measure-fleet-shape` | 13,772, 14,202, 14,568 | 14,242, 15,271, 14,980 | 1.05 | 0.8, then 1.1 ms |
| `scripts/measure-mix FRESHPATH 100000 30000` | 21,003, 26,309, 24,729 | 23,872, 24,642, 24,458 | 0.99 | 2.2, then 2.3 ms |

The ranges overlap on both loads. The Redis protocol, HTTP and the other clients were not timed.
