# Attempts that outlive their request ID

**Problem.** The checker found a transaction that had committed twice. Its first attempt waited three minutes in a congested socket
while a retry committed, and it reached the source after the ID was forgotten. A test then showed the same between cache and source.

| option | outcome |
| --- | --- |
| Keep IDs longer | No duration is enough, and each second costs memory. |
| The attempt carries a commit index from before the first one, and the state machine compares it with its expired IDs | Exact, but it changes the Raft log's format, and an idle client has no recent index. |
| The leader rejects a batch whose `KnownIndex` is old | In an idle cluster an old index is also the newest. |
| A wall-clock deadline | No clocks are compared across machines. |
| Each hop bounds the delay on the receiver's clock | Chosen. The limits are in `internal/protocol/commit/expiry.go`. |

- **Client to cache.** A cache refuses an expiry that is past or is not on its clock, and states its time. So there is no handshake, and a client's first
  commit on a cache costs one more round trip, as does one about every 20 minutes, when the drift allowance has used up the margin.
- **Stock clients** send no expiry. A cache can only see its own pause, and then refuses requests with an ID for 3 s.
- **Cache to source.** The leadership watch on the same connection is a ping-pong, which already bounds when a batch was sent.
- **A paused member** does not count the pause toward the retention.

Stock clients and the hop from cache to source now use the deadline of commit-path.md.

## How the clients end an attempt

Every attempt expires at that deadline. If the context is canceled or the connection is lost, `Commit` first waits for the attempt's reply or its expiry.
A cache drops an attempt whose connection has closed when it reads it, or that has waited 2 s in its socket. The sockets of a killed process discard their unsent output,
unless `DialContext` returns a connection without `SetLinger`.

In Python and TypeScript, a commit is retried under one request ID, and ends after 5 s, plus 1 s for every 64 KiB of the client's commits in flight, up to 15 s. It raises only once its attempts have expired, also for
`KeyboardInterrupt`, so it cannot overwrite your next commit. After 2.75 s of silence, plus that extension, another cache gets an attempt too. The first commit, and one in every 30 s, takes a further round trip to learn the cache's time.
