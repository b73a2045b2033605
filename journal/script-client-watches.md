# Watches and asyncio in the Python and TypeScript clients

**Problem.** These clients wrap a Redis client, which has no way to receive a watch. The Python one also blocked, so an asyncio server needed a thread for each read.

- **Watches use the server-sent events of the HTTP interface,** so a client takes the caches' URLs as an option. Neither package has a new dependency.
- **The stream is read while the caller is busy.** Otherwise watermarks would age in the socket. Changes are merged by key until the caller takes them, and the age is checked last.
- **Python has one watch, written for asyncio.** The blocking client runs it on an event loop in a thread.
- **Python sends its requests with `http.client`, in a thread for each.** The first version wrote HTTP/1.0 on asyncio streams to avoid decoding chunks, and [a proxy refused that](bugs/python-watch-sends-http-1-0.md).
  A chunk decoder on those streams would need no thread, but would keep a second HTTP implementation, and aiohttp or httpx would be a dependency. Neither was built, and the threads' cost was not measured.
- **Python has one commit, written as blocking code.** Its retries and its rule for unknown outcomes are the hardest logic of the package. The asyncio client runs it in a thread, and a cancellation waits for its outcome.
  Reads need no thread: both clients share the code that builds a command and judges its reply.
- **The example's order tracker sends a deadline, not a TTL.** It counts from the start of the request, on both sides, so an event that the network delays does not stay fresh for longer.
