# Security

`--listen-host` used to open a node to a network with no authentication. Whoever reached a node port could subscribe, forge
watermarks and replace the settings.

## Decisions

**Nodes by certificate, clients by token.** Client certificates were rejected: stock Redis clients all have `AUTH`, few teams issue a
certificate for each service, and revocation would need a list of its own. A token has 130 random bits, so the settings can hold its
plain SHA-256 and a lookup costs one hash. A slow password hash would let anyone spend a cache's CPU with `AUTH`.

**One name marks a node.** Checking each peer's host name would need a new certificate for every machine that joins, and would accept any
server of a company's own authority as a source of watermarks. Both sides check the name `freshpath-node` instead. One certificate serves the
whole fleet: a certificate for each node would gain little, because every cache may commit any row.

**Credentials are a third part of the settings**, with their own version. They reuse its distribution, its copy on each disk and its
confirmation. Inside the configuration text, `config apply` of an older file would have brought a revoked token back.
The first version let a node with an empty disk accept the first admin token from its identity directory in full, although the cluster
might have revoked it. That token now reads only status until the node has the cluster's settings.

**Three leaks that a check of each key misses.** A view row contains its inputs, so it needs their paths. A conflict reports versions, so a
condition needs read access. A repeated request ID returns the first request's result and writes nothing, so one client could read another's
conflict or suppress its write; IDs are therefore hashed with the credential's name.

**Admin changes stay on the node port**, which accepts a connection without a certificate for the settings service alone. Moving them to
HTTP would have let the port require a certificate in the handshake, at the price of a second implementation of the search for the leader.

**DNS rebinding.** The `Origin` check stopped a rebound page from writing keys, but not from reading them, nor from `declare-lost`. A
same-origin `GET` has no header that marks it except `Host`. Accepting only `localhost` and addresses would have broken nginx, which
sends the name of its upstream block, so names without dots pass too.

## TLS and expiring replies

The delivery guard compares stream offsets with the kernel's count of acknowledged bytes, and the Redis front end writes without blocking
and reads inside one `RawConn.Read`. With a `tls.Conn` in place of the socket, the guard would fall back to a write deadline and retransmit expired
replies. With one on top of the guard, a partial write would break the session, and overload shedding would lose its view of the socket.

`tlsconn` therefore gives crypto/tls a transport in memory. `delivery` encrypts a whole write, sends the ciphertext as it sent plaintext,
and counts the handshake's bytes in its offsets. Input is fed to the session, which keeps a partial record when its transport reports a timeout.
A batch still takes one read and one write call. HTTP puts a plain `tls.Conn` on top of the guard, since its writes block anyway, and offers
no HTTP/2, because a reset would end every stream of the connection.

## Cost

A secured cache serves about three quarters of the keys per CPU second ([figures](figures-0b00a3f/README.md#from-securitymd)). TLS and the
permission check were not measured apart. In a profile on a busy machine, system calls took half of the time, reading records 9% and
encrypting 5%; the permission check was not among the first 25 functions. Kernel TLS was not tried, because crypto/tls does not support it.

Without security, the hit path gains a few comparisons with nil for each read, write and change of table. In the same runs
(`--baseline`), the binary from before the change had 1.04, 1.05, 1.01 and 0.98 times the throughput in the four rows, with single pairs from 0.81 to
1.32. The new binary always ran first, straight after the secured one, which may explain the two batch rows. `BenchmarkHits` in `internal/frontend/resp`,
ten alternating runs on a busy machine, shows no difference in its medians: 2,301 ns before and 2,295 ns after for pipelined `GET`, and 1,909 and 1,940
for `MGET`. A cost of a few percent is below what either measurement resolves.
