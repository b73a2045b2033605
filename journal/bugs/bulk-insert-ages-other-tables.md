# A bulk INSERT ages every table

- **Found by:** `TestMigrations -long`.
- **Symptom:** during an insert of millions of rows into an unmapped table, reads of the mapped ones are refused.
- **Cause:** a WAL sender decodes every record of the database, more slowly than the insert writes them. [The measurements](../large-transactions.md) show that the connectors are idle meanwhile.
- **State:** open. In one execution the undecoded WAL holds only the insert. In the other it also holds an update of a mapped row. A connector has received the same stream in both.
  The statistics of a table could tell them apart, but backends report those late, and can lose them. A trigger on each mapped table would change the application's transactions.
- **Test:** the expected failure in `test/knownbugs`.
