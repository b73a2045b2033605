# A stopping cache refused a read beside one that had just returned

- **Found by:** `TestRollingUpgrade`, on a host that withheld half of the processor time.
- **How it showed:** one read of about 24,000 was refused after 2.6 ms, with "the cache is stopping or changing its settings". The shard's other cache had been down for 10 s, and had returned 0.3 s before this one's restart.
- **Cause (inferred):** the client still waited up to a second for its next dial of the returned cache. `retryAfterRedial` dials at once only for a read without any reply, and a stopping cache replies. 681ca51c has the same condition.
- **Fix:** a read whose only reply is `unavailable` also dials the caches that had rejected its last dial. A stale reply does not, or an outage of the source would make every read dial a dead cache.
- **Test:** `TestRefusalOfStoppingNodeIsRetriedOnOneThatHasJustReturned`, which shows the inferred cause on virtual time.
