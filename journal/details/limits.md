# Limits of queues and buffers

These are all limits of a node as of 4746816b. [The manual](../../docs/operate/configuration.md#fixed-limits) has those that a user meets.

## Fixed limits

A request past one of these limits, other than the last, is refused before anything is read or written. The error names the limit, and the connection stays usable.

| what | limit | refusal |
| --- | --- | --- |
| key | 4 KiB | `ERR`, `ErrInvalid`, HTTP 400 |
| value | 4 MiB | the same; 413 for a `PUT` |
| keys of one read; conditions and writes of one transaction | 10,000 | the same |
| keys and values of one transaction | 16 MiB | the same |
| rows of one [page](../../docs/build/ranges.md) | 1,000 | the same |
| request ID | 256 bytes | the same |
| values of one read | 48 MiB | the keys past it are refused |

The following limits apply to one node or one connection.

| interface | what | limit | past it |
| --- | --- | --- | --- |
| Redis, Go client | connections, together | 50,000 | `ERR max number of clients reached`, and closed |
| Redis | one command | 32 MiB, 160,000 arguments; 64 KiB inline | `ERR Protocol error`, and closed |
| Redis | what `ECHO`, `PING` or `COMMAND GETKEYS` repeats | 4 MiB | `ERR` |
| Redis | pipelined commands that wait for their reply | 64 MiB, or about 4,000 small writes | input is read more slowly |
| Redis | values that wait behind an earlier reply | 16 MiB | further ones are read again in their turn |
| Redis, secured | before `AUTH` | 10 s, 100 commands, 32 KiB a command | `NOAUTH`, and closed |
| clients of a cache | memory of [large requests](../../docs/operate/configuration.md), of all connections | 1 GiB | refused as `overloaded` |
| cache, replica, builder, gateway | memory of the values of reads in progress and of unsent replies, apart from the first 128 KiB of each while its socket is not full | 256 MiB, and one more read | larger reads are refused as `overloaded` |
| source member | the same, for escalations | 64 MiB, and one more read | the same |
| replica; source member | concurrent reads of the store | 32, or one for each core; 16 | others wait, and are refused as `overloaded` at their timeout |
| cache | values in a fill that reads share | 1 MiB | the other keys are fetched again |
| cache | expected values in flight for reads with over 256 KiB of uncached values | 48 MiB | others take turns, and are refused as `overloaded` after 1 s |
| cache | workers for reads of computed rows with over 256 KiB of inputs | one less than its cores, at least 1 | others take turns, and are refused as `deadline_exceeded` after 2 s |
| clients of a cache | time for which a client may accept no output | 30 s; 1 s while half of the memory of replies is used; or until a Redis or HTTP reply expires | reset |
| clients of a cache | writes under 256 KiB that block on a full socket while the memory of replies is full, at 128 KiB each | a further quarter of that memory | reset |
| Go client | one request | 48 MiB | closed; the client refuses it first |
| Go client, nodes | reads that wait for an upstream | 32,768 | refused as overloaded |
| Go client, nodes | deferred reads, of all connections | 64 MiB | refused as overloaded |
| Go client, nodes | unsent output | 64 MiB | large reads are refused as `overloaded` from 56 MiB; closed |
| nodes | time for which a peer may accept under 256 KiB of replies, while half of their memory is used | 3 s | closed |
| HTTP | connections | 30,000 | 503, and closed |
| HTTP | headers | 64 KiB, within 10 s | 431; closed |
| HTTP | a JSON body | 32 MiB, within 30 s | 413; 400 |
| HTTP | names in `floors` or `wrote` | 10,000 | 400 |
| HTTP, other roles than caches | a whole request; a reply, or each part of a snapshot | 40 s; 2 minutes | closed |
| HTTP | time between two requests | 2 minutes | closed |
| nodes | connections | 30,000 | `max number of connections reached`, and closed |
| nodes | one frame | 256 MiB; 8 KiB for the handshake | closed |
| source leader | calls that ask the nodes for [revocations](../../docs/operate/security.md), of all changes | 1,000 a second; 512 at once, or a quarter of the descriptors for files and outgoing connections | others wait; after 8 s the change proceeds without them |
| all | a TLS handshake | 10 s | closed |

The refusal of a connection on the Redis or node port is plaintext, so a TLS client reports a failed handshake.
A cluster holds at most 1,000 credentials, and remembers the last 2,048 removed nodes and the last 256 revoked tokens. A change is refused if it takes the configuration, topology and credentials together past 48 MiB of JSON,
or 4 MiB compressed.

A node divides its hard limit (`ulimit -Hn`), so the connection limits above can be lower. At a limit, a new connection replaces the oldest one that
is closed but has undelivered replies, or else the oldest that has not authenticated, or without security has sent nothing. It is refused only if there is none.

| limit | files and outgoing connections | cache: Redis and Go clients | HTTP | cache: nodes | other roles: nodes |
| --- | --- | --- | --- | --- | --- |
| 256 | 128 | 75 | 30 | 15 | 90 |
| 1,024 | 512 | 300 | 120 | 61 | 361 |
| 20,000 | 2,274 | 10,426 | 4,170 | 2,087 | 12,513 |
| 131,072 | 8,192 | 50,000 | 30,000 | 30,000 | 30,000 |

## Large requests

A request is charged for the bytes that have arrived, until it is served. Other large requests never get a smaller one than these refused.
`freshpath_large_request_bytes` has the sum.

| request | charged above | when the 1 GiB is full |
| --- | --- | --- |
| a Redis command | 32 KiB | `ERR overloaded`, and closed |
| an open `MULTI` | 32 KiB | `EXEC` replies `EXECABORT` |
| a request of the Go client | 64 KiB; 128 KiB of memory for a read that waits | the call fails, and the connection stays usable |
| an HTTP body; six times its size while JSON is decoded | 64 KiB | 503, or 504 for a write that can have a request ID |

A connection holds an input buffer only while it is served, which at most 256 are at a time, or while over 4 KiB of its input are
unfinished. Those buffers are charged too, and may exceed the 1 GiB by a quarter; beyond that, their connection is closed.

While over half of the memory is used, a connection whose large command, `MULTI` or Go request has been incomplete for 30 s is closed.
A credential without any path cannot send a large request.
