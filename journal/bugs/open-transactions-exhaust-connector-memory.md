# Each open bulk transaction took 1 GiB of a connector's memory

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** six open transactions of 600 MB each took a connector to 5.7 GiB, with `max_transaction_size: 8MiB`.
- **Cause:** the changes of one table in one transaction were limited to 512 MiB, and their sum was not.
- **Fix:** past 544 MiB in all, a log that grows by another 256 KiB continues in an unlinked file, with its rollbacks. The commit repeats those calls, one table at a time, unless the log is certain to be too large.
  Every connector therefore gets the same result, whatever else was open. The script's connector now peaks at 1.8 GiB, of which most is garbage.
- **Why not a lower limit:** whether a transaction is too large must not depend on the connector, and `max_transaction_size` can change while it runs.
- **Test:** `TestSpooledChangeLogEqualsResidentOne` and `TestOpenTransactionsShareOneLimitOfMemory`.
- **Cost:** disk space, and a commit reads its file back. On a full disk the changes stay in memory, as before.
