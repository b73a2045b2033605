# A stopping cache refused a read beside one that had just returned (open)

- **Found by:** `TestRollingUpgrade`, on a host that withheld half of the processor time.
- **How it showed:** one read of about 24,000 was refused after 2.6 ms, with "the cache is stopping or changing its settings". The shard's other cache had been down for 10 s, and had returned 0.3 s before this one's restart.
- **Cause (inferred):** the client still waited up to a second for its next dial of the returned cache. `retryAfterRedial` dials at once only for a read without any reply, and a stopping cache replies. 681ca51c has the same condition.
- **Left to try:** let a reply that is not final request that dial too, at most once in `redialDelay`. Or let a stopping cache close the connection instead of replying.
