# Many Go clients that replicate at once abandon and repeat their loads (open)

- **Found by:** an independent test (model-labelled).
- Trigger: plain use, as at a deployment. 100 clients replicate one prefix of 1.5 MB over a shared link of 40 Mbit/s. It needs a load that takes over 1 s beside seven others, and more clients than the link serves 256 KiB in 2.8 s.
- Cause (inferred from the code and the control): `beginLargeLoad` (internal/role/cache/watch_load.go) frees a slot after `loadSlotLease`, 1 s, even while its load progresses. So 8 more loads start each second, without a limit. Once an update of 256 KiB takes longer than a poll's 2.8 s, `Watcher.handleFailure` (internal/client/watch.go) closes the watch, and its load starts again.
- Suggested fix: renew the lease at each poll, so that only a stalled load loses its slot. Extend a poll's timeout while its bytes arrive.
- **Test:** `test/knownbugs/testdata/clients/many-replicas-repeat-their-loads/run`, as an expected failure.
