# The speed of HTTP reads

## Problem
An HTTP GET reached a quarter of Valkey's GET. net/http starts a goroutine, makes extra reads, moves several
deadlines and allocates a request and two header maps for each one. An earlier entry (hit-path.md) had judged a
second HTTP implementation not worth it.

## Options
| option | outcome |
| --- | --- |
| fasthttp | Not built. The handlers, the credential checks and the routes would exist twice, or run behind an adapter that allocates as net/http does. |
| Hijack the connection after its first request | Not built. The server then neither counts nor closes it, and cannot take it back. |
| Serve requests inside the first `Read` that net/http makes | Chosen. |

A strict parser fills one reused `http.Request` and calls the server's own handler, so every check exists once. At the
first request that it does not know exactly, `Read` returns those bytes and net/http has the connection for good. A fuzz
test compares the two parsers, the end of each request included.

Thousand keys per CPU second, with the ratio to Valkey's GET and MGET, three alternating runs on a quiet machine:

| read | before | after |
| --- | --- | --- |
| GET | 23, 28, 23 (0.22-0.29) | 68, 61, 53 (0.56-0.73) |
| batch of 32 | 556, 722, 576 (0.40-0.51) | 1,287, 1,222, 886 (0.77-0.86) |

The batch also encodes the text around each value once for a run of equal stamps, and resolves a table once for a run
of its keys. Without these two, one run on a busy machine gave a ratio of 0.61.

## Left
User code is 40% of a GET, against 20% over the Redis protocol. `ServeMux` takes 8%, mostly to clean and unescape the
path, and the parser 5%. HTTP keeps a goroutine for each connection, because its handlers may block.

## fasthttp replaces the parser
The strict parser was ours to keep correct, and a connection fell to net/http for good at its first unusual request.

| option | outcome |
| --- | --- |
| net/http alone | The "before" column above: 0.4 of the rate. |
| `fasthttp.Server` | Not built. It writes and flushes after the handler returns, so a reply's expiry and memory reservation would need hooks, and pipelined answers would age behind a miss. |
| fasthttp's `RequestHeader.Read` and `ContinueReadBody` in our connection loop | Chosen. Other routes run as `http.Handler` on a buffered reply. |

It cost nothing, because `ServeMux`, `url.Parse` and the header map left the path too. Thousand keys per CPU second, three alternating runs
on a busy machine, commit ace345f against its parent:

| read | hand-written | fasthttp | Valkey |
| --- | --- | --- | --- |
| GET | 53 (37-57) | 71 (66-79) | 77 (73-89) |
| batch of 32 | 1,082 (777-1,252) | 1,372 (971-1,386) | 826 (767-958) |

Other roles keep net/http, because backups stream.

## The rest of the gap
A GET costs 1.38 times Valkey's, and 71% of it is in the kernel. [hit-path.md](hit-path.md#after-the-redesign) has the method.

| change | gain by itself | outcome |
| --- | --- | --- |
| Connections share the memory of the parsed request and the reply's headers. The timed build also cached the counter of keys, which is about 0.5% of the profile. | 3% on 64 connections, 11% on 3,000 | The sharing is kept. |
| `delivery.Conn.Receive` in a coroutine omits the read that returns `EAGAIN`. That read costs a server in C 4%. | 2% | Not kept. It takes a second stack, and would have to end before every wait. |

## Headers for shared caches

| header | value |
| --- | --- |
| `Freshpath-Status` | `fresh` or `degraded` |
| `Freshpath-Version` | the version |
| `ETag` | `"version-hash"`, with a hash of the cluster ID, so that it matches nothing in another cluster. Absent keys and view rows have none. |
| `Freshpath-As-Of` | the as-of, for the session's next `after` |
| `Freshpath-Age-Ms`, `Age` | the age, rounded up to milliseconds and to seconds |
| `Freshpath-Ttl-Ms` | the remaining budget |
| `Cache-Control` | `max-age=0, s-maxage=N, must-revalidate, stale-while-revalidate=0, stale-if-error=0`, or `no-store` when degraded, on a secured cluster, or when N would be below 1 |

N is the remaining budget less the delivery reserve and one second, so one shared HTTP cache in front cannot
break the budget, even if it ignores `Age`. nginx and Varnish are tested with their default settings. `If-None-Match` gets a 304 only while N is at least 1, because nginx
renews its stored reply after a 304 that has no lifetime.
