# Signing the session cookie

**Problem.** A shopper could edit a floor in the cookie. The fix must work with empty `CookieOptions`, on many servers.

| key | outcome |
| --- | --- |
| Random in each process | Rejected. A session would lose its floors whenever it changed server. |
| A new secret in the cluster's settings | Rejected. Existing clusters and backups have none. |
| Required in `CookieOptions` | Rejected. Existing programs would stop. |
| Derived from the credential's token and the cluster ID | Chosen. Every server has both. The ID is random and the cookie no longer holds it, so a cluster without security has a secret too. |

Tokens and older cookies do reveal the ID, and a rotated credential changes the key. `Secrets` covers both. Accepting unsigned cookies would make the
signature pointless, so `AcceptsUnsigned` is off, and without it each browser starts a new session once after the upgrade. `ResumeSession` is unchanged.

## Overlapping requests

- Overlapping requests set separate cookies, named `freshpath_session.HASH`, and the next request merges them. Each response expires up to 16. A cookie has about 100 bytes with five floors, and
  under 2 KiB with any number. About 80 responses that overlap and each commit fill the 8 KiB that nginx allows for a header line; raise
  `large_client_header_buffers` if a page sends more, because a browser whose requests are refused never gets its cookies merged.
