# Upgrades without a stop

## The problem

One protocol number covered every service and the Go client, and the handshake required equality. Decoders rejected
trailing bytes, unknown flags and unknown codes. So protocols 2, 3 and 4 each stopped every node and rebuilt every Go
application. A node also decoded the settings into a struct and encoded them again, which dropped any later field.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

**Optional fields** are a list of tagged, length-prefixed values after a message's fixed fields. An empty list is one
byte and no allocation. Protocol Buffers would have replaced the compact encodings of the hit path. "Ignore trailing
bytes" costs nothing, but fails for messages that end in a body, and needs every earlier addition to be present.

**The cluster version is a fourth part of the settings document.** A row of its own would have needed its own storage in
PostgreSQL, its own distribution, and its own return to a source that has lost it.

**It is also announced on every connection between nodes.** The settings alone leave two races. A leader can write a
gated Raft entry before a follower has saved the version, and an earlier binary would then open that follower's data.
And a node can be rolled back between the leader's survey and its commit.

| Option | Why not |
| --- | --- |
| Two phases: each node first promises not to roll back | An interrupted command leaves some nodes unable to roll back, though nothing is finalized. |
| Close the connections of older peers | It leaves the first race. |
| Close all connections, so that each handshake states the version | Every stream and Raft lane reconnects at once. |
| A control frame ahead of the first gated byte (chosen) | It costs one comparison for each frame read, and one file sync for each node and version. |

**A new cluster surveys its nodes once,** for at most 1 s. Waiting for all would leave new features off while one node
of hundreds is down, and could finalize by itself much later. An older node that starts afterwards is refused.

**Unknown settings fields are kept beside the struct,** by part and by the name of their object. A raw-message field in
each nested type would have given `topology.Node` JSON methods, which the types that embed it would inherit. The JSON
has sorted keys, so that two releases compute one digest.

**The next release of the test is a build overlay.** A build tag would have put hooks into the product. The overlay adds
an unknown field to every field list, raises every service's version, adds a field to the settings, and gates a Raft
entry format and a settings format. With the gate of the Raft entries removed, the test fails after the first roll.

**`replica/earlier_store.go` stays.** It reads a released disk format, and a directory of cd0fa5f can hold such a store
with the [only copy of acknowledged writes](bugs/stale-backup-ignores-earlier-store.md).

## Measurements

`go test ./test/upgrade -rolling -long -v -timeout 30m`, once, on 4 cores of a shared machine: 21 nodes with TLS in three
regions (30, 60 and 80 ms), 200,000 keys, and 1,500 reads/s from three generators. Four upgrades alternate with three
rollbacks, each with one node killed meanwhile. The leader is killed as soon as it has finalized.

| | Embedded source | PostgreSQL |
| --- | --- | --- |
| Reads checked | 392,931 | 391,227 |
| Commits, with the catalog's | 38,437 | 13,235, by SQL |
| Refused or degraded reads, and failed commits, under the mix | 0 | 0 |
| Violations | 0 | 0 |
| Read p99 and maximum, worst generator | 15 ms, 154 ms | 24 ms, 181 ms |
| Largest reported age | 1.40 s | 1.13 s |
| Longest commit | 733 ms | 134 ms |
| One roll, with 1 s between nodes | 32-36 s | 32-37 s |

The PostgreSQL history has 4 refused keys that the mix did not count. Histories include the retried reads that wait for
the catalog: three runs without any upgrade had 60, 36 and 0 such keys.

This run preceded the view probe below. A restart at the fleet's rate was not measured.

## What failed

After four passing runs, the short form refused one read of a view. The mix reads views that only builders have about
twice a second, so the test now also reads two every 2 ms. That showed six refusals in its first run.

A client ejects a cache that has returned for a quarter of the time that it was silent, and sent no retry to an ejected
cache. The returned cache was current after 0.3 s, so `cluster restart` took its sibling next. That one refused views in
its first 60 ms, and the client did not ask the healthy cache. A cache that is ejected only for its silence now gets
retries (`TestRefusalIsRetriedOnPeerThatHasJustReturned`). A longer pause between restarts would have hidden the bug.
