# Work and memory before authentication

## Problem

Every listener began each TLS handshake at once, and charged nothing for it. Callers without a credential [took 1.6 GiB](bugs/unauthenticated-handshakes-exhaust-memory.md),
and restarted caches [finished only handshakes whose callers had left](bugs/handshakes-keep-restarted-caches-down.md).

## Memory

| option | result |
| --- | --- |
| A limit on a handshake's input | Not built. It leaves the HTTP headers and the number of connections unbounded, and a long certificate chain can exceed it. |
| A number of connections | Not built. One can hold 1 MiB, so a safe number is far below the clients that return after a restart. |
| Charge the input, and close the oldest past 128 MiB a listener | Chosen. 14,000 large hellos grow a cache from 56 to 287 MiB. About 5,000 ordinary handshakes fit. |

Small and large charges are separate lists, and the list that holds more loses its oldest. Large input therefore cannot replace an ordinary handshake within the few round trips that it needs.
A flood of small ones can, at over 5,000 connections in that time. The charges are estimates.

## Processor time

The figures are fresh reads after two caches with a ninth of a core and 1,200 clients have restarted. Other work loaded the machine.

| option | result |
| --- | --- |
| No limit | 0.4 to 1.5% after 50 s. |
| A limit on open handshakes | Not built: silent or distant peers would hold it. |
| Four key exchanges a thread at a time, newest first, and none for a closed socket | 25% after 50 s, and 8% and 32% in two shorter runs. |
| One key exchange each time that the runtime polls the network, in the same order | Chosen. 100% from 16 s and from 8 s on, in two runs. |

The permits failed because the event loop takes 32 events in each round of the scheduler, and eight key exchanges cause more. The clients' last messages then waited 0.5 to 4 s.
So a handshake needs a lower priority, and not a limit. Go has no priorities, but it polls the network only when a thread is idle, or every 10 ms. The dispatcher waits there, on a pipe.
A process that is never idle still starts 50 handshakes a second on each listener.

In two of the runs with permits all clients had connected, and the caches still shed 70% of the reads. The admission controller does not leave its overload while pauses of 46 ms delay most reads. That is unchanged.
