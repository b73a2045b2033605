# Overload on the Redis and HTTP front ends

## Problem
When reads arrive faster than a cache can answer, TCP pushes the excess back into the clients' buffers.
Throughput stays at its peak and every reply is late without bound. A connection with endless input also
kept its processor until the runtime preempted it, 10 ms at a time, ahead of the change stream.

The difficulty is that overload looks like a healthy bulk reader: both have a full socket. An error for a
client that only pipelines deeply would be a worse default than a slow reply.

## Options
| option | outcome |
| --- | --- |
| Refuse any request that waited long, as CoDel does | Rejected on paper. 10,000 unpipelined clients wait 130 ms each in good health, and their refusal costs the same two system calls as their answer, so it would trade answers for errors one to one. |
| Sample the wait of the socket's last byte; once it has exceeded 50 ms for a second, refuse everything until the socket is empty (commit "Shed reads from a lasting backlog") | Built and failed. At 200% of capacity, 57% was answered and 52% refused, with a p99 of 3 s. The socket runs empty for an instant while the client still has a backlog, which ended the shedding, and all connections oscillated together. |
| In each turn, refuse the oldest buffers until the rest would wait at most 50 ms, and answer one | Chosen. |

A connection yields after each full 32 KiB read. The wait that counts is the time between its turns, so a
single bulk reader is never shed, however deep its pipeline. At most 16 buffers are shed in a turn, so some
reads are answered at any load. Writes are never shed.

Without shedding, twice the capacity of deep pipelines ended in reset connections within seconds, in three
runs of three. The chosen design then needed three more changes:

| change | gain by itself, at 200% of the capacity of deep pipelines |
| --- | --- |
| The receive buffer of a busy connection grows until 150 ms of input fits. With the default 128 KiB the backlog stayed in the client's 4 MB send buffer, unseen. | MGET: from 87% answered and 9% refused at a p99 of 2 s, to 75% and 125% at 46 ms (on another machine) |
| Refused FMGET results are expanded when they are written, instead of being stored in each job, where their allocation took over a third of the time | Before it, 9% answered at a p99 of 2 s. After it, 17% at 1.9 s (one run). |
| The limit of unsent output follows the reader's rate (event-loop.md). At 128 KiB each burst of refusals was a partial write, and the jobs behind it queued and were garbage collected. | FMGET: from that 17% to 48 and 103%, at 52 and 57 ms (two runs) |

90% is out of reach by this definition of capacity. If refusing costs r of an answer, at twice the capacity
(1 - 2r) / (1 - r) is answered, so r must be under 0.09. Receiving and parsing an MGET is 0.2. A refused
FMGET also sends 50 B for each key, because its reply keeps the shape of an array of results.

## HTTP
With net/http a 503 cost over half as much as a batch of 32, so refusing would have left no time for any answer, and
the p99 grew past 2.5 s. The connections of http-speed.md take the same turns as Redis connections, and refuse a pipelined
read with a constant reply before any handler runs. At twice the capacity, 168 to 200% is answered at a p99 of 21 to 346 ms.
Most HTTP clients do not pipeline. They are never shed, for the reason in the first row above.
