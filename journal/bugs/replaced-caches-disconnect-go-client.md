# `topology remove` says "safe to stop" before a Go client knows the new caches, and the client then never recovers (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** a documented procedure, without a fault. Every cache that the client knows is replaced within 20 s, as in a scripted move to new machines, and the client sends under 400 requests in that time. Its `Addresses` are those of caches, not of a load balancer.
- **Got:** `connection refused` for the old addresses, 25 s later and for good. The client was connected to the removed caches, and read from them ten times a second while the command waited.
- **Cause:** `waitUntilUnused` in internal/control/fleet/fleet.go sleeps for `clientRefreshDelay`, 2.5 s, whose comment says that it exceeds the client's interval. That holds only for a busy client: `refreshPeriodically` in internal/client/discovery.go refreshes any other every `idleRefreshInterval`, 20 s. A removed cache does not tell its connected clients, and `HasRedisClients` does not count them.
- **Suggested fix:** let a cache that is drained or removed ask each Go connection to refresh, and report in its status whether one has yet to fetch that description. Wait for that as for Redis clients. The smaller change is a wait above `idleRefreshInterval`.
- **Test:** `test/knownbugs/testdata/operator/replaced-caches-disconnect-go-client/run`, as an expected failure.
