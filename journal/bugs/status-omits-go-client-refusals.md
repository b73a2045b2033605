# `status` omits the answers that a client refuses

- **Found by:** the project, as the remainder of [status-omits-front-end-refusals](status-omits-front-end-refusals.md).
- **How it shows:** replies take 2.2 s on a budget of 2 s. The Go client refuses each of them, and `status` calls the path fresh.
- **Cause:** a cache sees the same in two executions: it sends a fresh answer, which the client's kernel acknowledges. In one the client uses it at once, and in the other 2.2 s later. Only the client knows, and its caller gets `RefusalBudgetExceeded`.
- **Open.** The Go, Python and TypeScript clients would each have to report their refusals, in a new call of two protocols. Any credential could then mark its paths as refused for the whole fleet, and
  so would one paused client. That was not built. No answer is wrong.
