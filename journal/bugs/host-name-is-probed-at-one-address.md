# A host name with several addresses was probed at one

- **Found by:** a review of the code (model-labelled).
- **Symptom:** a test resolved one name to a primary and then its standby, and promoted the standby. The connector had not refused the old primary after 60 s.
- **Cause:** pgx returns the first address that accepts the connection, and a connector had one probe for each host of the URL. For the same reason it never found a primary behind a standby's address, and `check` read one server.
- **Fix:** the probes, the search for the primary and `check` each resolve the name, and use every address. A session stays with its address. Reports are stored by server, since the addresses of a load balancer change.
  Of the addresses that reach one server, only one keeps its probe's connection.
- **Rejected:** to try the addresses in rotation. An address that drops packets would delay every second attempt by 10 s, which is enough to cause a snapshot.
- **Test:** `addresses_test.go`.
- **Cost:** one lookup of each name, and one short connection to each further address, every 1 or 5 s.
