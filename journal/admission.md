# Admission in the server

**Problem.** The Go client shed load only past 1,024 open reads on one connection, which one of thousands of clients never reaches.

## Measuring the delay
A Go server has no queue of its own: reads wait in socket buffers, in the poller and in the run queue. The kernel's receive timestamp covers the last two,
but merged segments keep only the newest. So a caller sends its own monotonic time before each group of reads, and the server keeps the offset
from that to the arrival, between two bounds that it knows: when it last emptied the socket, and the kernel's timestamp. A slewed clock or a longer link
therefore does not count as a queue.

## Deciding
| rule | result |
| --- | --- |
| CoDel's minimum over the process | Rejected on paper. Connections take turns, so a quiet one is punctual in any overload. |
| Nine in ten reads late for 100 ms (commit 0fd5efd) | Replaced by reasoning: it refuses the backlog of every pause, one burst, and eight callers on a starved machine. |
| Growth in two consecutive intervals | A fixed set of 1,200 callers triggered it in 8 of 10 runs. |
| Gradual growth above the peak has made half of the delay, and over 256 reads wait | It detected twice the capacity within 250 ms. But on real machines at half load it refused 0.05 to 0.3% of the reads in every calm period, while a virtual machine was slow. |
| Over 256 reads have stood for 500 ms, and the delay then grows by half of its peak | Chosen: a false refusal at half load is worse than slow detection. The rows below were measured with the previous rule. |
| The queue's length from the rate of service | At 2,500 reads/s an overload took 250 ms to detect, and the refusal p99 was 151 ms. From the rate of arrivals, with reads of 16 keys, it was 25 ms. |
| Refusal above 20, 14 and 10 ms | Answered p99 of 39, 26 and 18 ms with 3,000 clients, against 8 ms at 90% load. The first also had hedges. |
| One delay for all reads of one send | Later groups looked as if they had arrived later, so a burst counted as growth in 5 of 100 runs. |

On virtual time at twice the capacity, where a refusal is free, goodput after the first second is 100% with one client and with 3,000. The answered p99 is 1.8 and 1.9 times
that at 90% load, and the refusal p99 15 and 13 ms (`go test -run TestTwiceTheCapacity -v . -clients 3000`). In the first second p99 is 380 and 560 ms, and
the hedges of 3,000 clients leave a goodput of 58%.

With real processes and the previous rule, all nodes on one core of a busy machine, 20,000 requests/s already caused refusals. Offered 70,000, they answered 21,000 to 26,000 at a
p99 of 62 to 155 ms against 13 ms in calm, and were normal one second after it (one run).

## What remains
- A fixed set of callers that moves between caches fills a queue gradually, which a server cannot tell from an overload. On three caches
  the 1,200 callers are still refused at times; on one they never are.
- When replicas are the bottleneck, each cache's limit of 128 fills hides the growth. In one run shedding began after 3 s, during which p99 reached 950 ms.
- A queue in the client or in the network is invisible.
