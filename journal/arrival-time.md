# When a write reached the host

## Problem
A client timed out on a paused cache, repeated its write elsewhere and wrote again. The first attempt sat in the socket, and committed last when
the cache resumed. A deadline needs a lower bound of the arrival, and one that stays recent on an idle connection.

## Options
| option | outcome |
| --- | --- |
| The time of the read | The bug. |
| `SO_TIMESTAMPNS`, or `tcpi_last_data_recv` | Rejected on paper. Both date the latest segment, so later input makes an old write look new. |
| A goroutine that notices pauses | Rejected on paper. It proves that it ran, not that the connection's goroutine did. |
| A read timeout on each idle connection | Rejected on paper: 50,000 wakeups a second for 10,000 connections. |
| Marks of the form "byte N had not arrived at time T" | Chosen. |

A short read gives a mark for free. One `poll` every 200 ms gives one to all idle sockets, and `FIONREAD` to those that are never empty. A new
connection starts from when the accept queue was last empty.

A request of several reads is dated by the longest wait of any of them. Its first byte would refuse every slow upload. Its last byte would
accept a large value whose end the full socket had held back in a client that has given up since. Whole requests that wait in the client's
kernel, or in the network, remain out of sight: they need an ID.

Back pressure now has a price, because a pipeline of writes would expire in a receive buffer of several MiB. Such a connection gets a buffer of 256 KiB.

## The same gap for replies
A cache that is stopped between its expiry check and `sendto` sends late. The check preceded a lock, a timer and sometimes a `setsockopt`; a second one now
directly precedes the system call. TCP has no deadline for one send. A restartable sequence that ends with the system call might cover
`SIGSTOP`, but not a frozen virtual machine, and was not built. The docs state what holds.
