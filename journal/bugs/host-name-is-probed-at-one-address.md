# A host name with several addresses is probed at one

- **Found by:** a review of the code (model-labelled).
- **Symptom:** a test resolved one name to a primary and then its standby, and promoted the standby. The connector had not refused the old primary after 60 s.
- **Cause:** pgx returns the first address that accepts the connection, and a connector has one probe for each host of the URL.
- **State:** open. A probe for each address would take further connections wherever one server has several addresses. There is no script, since the programs would need a resolver of their own.
