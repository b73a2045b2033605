# A cache whose clock had stood still extended its clients' expiries (narrowed)

- **Found by:** a review of the code (model-labelled), area write path.
- **How it showed:** in a test of the write path only. After a freeze of 5 s, an attempt committed 1 s past its expiry.
- **Cause:** a client converts its expiry with an earlier sample of the cache's clock. After a freeze, that sample extended every later attempt by the lost time.
- **Fix:** the cache compares its clock with the probes of its gateways or members. If they have advanced further than drift and delay allow, it changes its clock ID, which voids every sample, and shortens the deadlines of its pending batches.
  On a new connection the peer can have restarted, so the first frame's wall time is compared with that of the previous connection to the same node. A gateway does the same, and shortens the attempts that count from a probe before the freeze.
- **Test:** `TestFrozenClockExtendsNoExpiry` and `TestFrozenGatewayExtendsNoDeadline` in `internal/write`.
- **Cost:** one round trip for each client after a freeze, and 9 bytes in each frame of replies. A peer whose wall clock steps forward between two connections passes for a freeze, which refuses the pending writes once.
- **What remains:** the leader [finds its own freeze](frozen-leader-orders-expired-commit.md) only in later frames. A cache learns nothing if it first reaches a node that it never knew, or one whose wall clock was set back: it then receives what it would without a freeze.
