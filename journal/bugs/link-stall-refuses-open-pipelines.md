# After a stall of a cache's link, open pipelines on shared keys get `UNAVAILABLE` (open)

- **Found by:** an independent test (model-labelled), area histories. It is the cost of the fix of half-close-behind-backlog-overwrites.md.
- **How it shows:** a client sends 20,000 `SET`s over 500 keys, keeps its connection open and reads every reply. Its cache's link to the source is delayed by 600 ms for 0.5 s, and another cache writes those keys once.
  In 15 of 15 rounds, 3,550 to 10,703 writes got `UNAVAILABLE`. Without the stall, none did.
- **Cause:** a write from before a stall needs `WaitForDrain`, because a half-closed socket accepts a probe. A long pipeline cannot drain while its reader waits for the replies that the probe holds back, so the open connection counts as closed.
- **What was tried:** reading up to 4 MiB ahead after a stall, to reach the end of the backlog. With six pipelines of 100,000 `SET`s, 2 of 4 runs then had no refusal, against none before.
  With 18 of 60,000, 3 of 4 runs refused 288,000 to 335,000 writes, and one of them ended a connection. Without it, they refused 0 to 56,000. The deadlines of the input that is read ahead run, so it is not kept.
  Removing `needsDrain` would end the refusals, but restore the lost write of a client that half-closes in the stall, which is worse.
  half-close-behind-backlog-overwrites-remainder.md has the two executions that a cache cannot tell apart, and the results of reading 16 MiB ahead.
- **Script:** `test/knownbugs/testdata/history/link-stall-refuses-open-pipelines/run`.
