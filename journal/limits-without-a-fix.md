# Which limits have no fix

A model-labelled review of the README's limits, by a model that wrote neither the code nor the arguments. A case has no fix only if a node gets the same input in a
harmless execution A, which it must serve, and in the harmful execution B. Each argument was compared with its script's schedule, and each script showed its case.

## Confirmed

| case and script | A | B | attempted refutation |
| --- | --- | --- | --- |
| Late write, `known-2-delayed-write-remainder` | A client sends `SET` now. | A proxy has held it for 4 s. | The proxy's connection stays open, so no segment differs. |
| Late write, `half-close-behind-backlog-overwrites-remainder` | A pipeline waits while another client writes its key. | Its own client half-closes and writes the key. | Reading to the FIN separates the script's 1 MB, but no longer tail. The client still reads its replies, so the writes are concurrent. |
| Old copies, `majority-forgets-synced-writes` and `cluster-up-serves-old-copy` | Three members, or a standalone one, reboot. | They reboot on copies from an earlier stop. | A record elsewhere on the host returns with a disk image. Only `resume` after every power loss closes it. |
| `three-old-voters-serve-after-growth` | Three members reboot. | The source grew to five, two reboot on old copies, and a replaced one returns. | The heads can be down in A too. A third old copy is not needed, so a minority of today's voters suffices. Emptying replaced members prevents this schedule, but not that of seven voters. |
| `restored-memory-forgets-write` | A member is paused, and the leader crashes before a commit. | It acknowledges the commit and is restored. | Waiting for the third member gives up majority quorums. |
| Old settings, `known-16-unconfirmed-budget-remainder` | The source is down. | The cache is cut off, and the settings change. | A shorter lease ends service in A. |
| `deposed-primary-remainder` | A standby is down. | It is promoted, and commits locally. | Waiting for every server stops A. The script has a majority quorum, so `postgres check` does not exclude it: one session's `synchronous_commit = local` suffices. |
| Stopped clocks, `known-8-frozen-cache-remainder` | A cut-off cache pauses for 3.5 s. | It pauses for 7 s, and its clocks omit half. | A round trip for each read refuses A. A client that had read the cache's clock before could notice, but a new one cannot. |
| Delayed reply, `known-7-stop-before-send` | The reply arrives at once. | It is held after the last clock reading. | A watchdog process could reset the script's socket, but not recall a packet that the network holds. |

To require `resume` of every source that may change its members would close the growth case, as it did for one or two voters. Such a source would then not recover from a power loss unattended.

## The kind has no fix, but a node could detect the script's schedule

| script | what separates it | what stays equal |
| --- | --- | --- |
| `slow-pipeline-hides-close-remainder` | The FIN follows 180 KB at 1 Mbit/s, so it arrives after 1.5 s, within the ordering deadline. To wait for it would delay every slow pipeline. | With a longer tail, a closed client and a waiting one send the same segments until the deadline. |
| `moved-address-noticed-at-next-dial` | A dial for each watermark, which [passed the script and refused healthy reads](bugs/moved-address-noticed-at-next-dial.md). | A server at its connection limit, and a moved address that drops the connector's dials. |

## Refuted

**A degraded label that omits a freeze.** In A the source stops 4 s after the cache, and no clock freezes. In B the replica is cut off at once, its clock omits 4 s, and the source's wall clock
has stepped by 4 s more. The restarted cache gets the same frames, and must serve A. But it need not understate the age. In `degraded-label-omits-freeze` it holds a true bound, its
saved watermark. `needsUnverifiedAge` replaces that because it exceeds `max_stale`. The label was 4.7 s, 8.6 s after the write, so the answer also broke the `max_stale` of 8 s.

| option | result |
| --- | --- |
| Refuse whenever a verified age exceeds `max_stale` | One condition. The script refused in 4 of 4 runs, as cd0fa5f does, and the tests of `role/cache` and `control/node` passed. It refuses A: a cache that was itself down for that long. |
| Admit by the unverified age, and label with the verified one | Not built. It serves A with a true label, but labels could exceed `max_stale`, which `ClassifyAge` refuses. |

The first option is in use, because a false label is worse than a refusal. Only a cache without any verified watermark has no fix. With its saved file deleted, the first option still labeled 4.8 s after 8.8 s.

**`cluster up` on an old copy of a source that can grow.** A reboot and a copy from before the growth are equal, but the member then waits for `source resume`, and `cluster up` made that call for it.
A source grew from one member to three, and one old disk lost an acknowledged write. With `--manual-init` it did not serve. To leave the call to the operator closes that,
and costs a directory of cd0fa5f one `source resume --standalone`.

**A revoked admin token on an unreached node.** The fence stops its reads and writes of keys. It still fetched that node's status, settings and profiles afterwards. The node could refuse every token
once its old limits end, because it serves no key by then. An operator would need `--identity-dir` in so long an outage.

## The recovery models

The growth model keeps a declared member stopped only after a declaration that no running node knew the growth for. cd0fa5f's model omitted all of those states, so no earlier one is lost.
Without that rule, the declared member returns and forms a majority with the third, beside the declaring one. The promises therefore list `declare-lost` among the statements that must be true.
The model of join IDs is new. It omits only histories that end with the declaring member alone, whose loss the operator has accepted.
