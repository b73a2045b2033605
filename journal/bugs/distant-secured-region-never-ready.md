# A secured region 750 ms from the source never became ready

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** `cluster up --secure --round-trips 750ms` left the distant replica catching up. Elsewhere a replica missed a `config apply` while it tried distant gateways.
- **Cause:** TCP, TLS and the handshake take three round trips, and streams and settings allowed 2 s where the other dials allow 3 s.
- **Fix:** they share `wire.DialTimeout`, which covers any round trip under 1 s.
- **Test:** `TestDistantHeadGetsItsStreamAndSettings`.
- **Cost:** a dial to a silent node ends 1 s later.
