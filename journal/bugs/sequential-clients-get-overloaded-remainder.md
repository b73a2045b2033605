# Clients that wait for each reply get `overloaded` from behind their cache

- **Found by:** the fix of [sequential-clients-get-overloaded](sequential-clients-get-overloaded.md).
- **How it shows:** a link between two caches becomes 1.1 s slower while their connection is open, and forwarded keys beyond 256 open reads are refused. A holder that sheds reads refuses such clients too.
- **Cause:** a connection has the same latencies in two executions. In one, the path has become longer. In the other, many connections share a queue of 1.1 s, which shrinks only if each of them refuses reads.
- **Open.** Exempting these clients takes a flag in each forwarded read and shared fill, and turns their quick refusals into timeouts in the second execution. That was not built, because only the overload tests on many machines could show that it is safe.
