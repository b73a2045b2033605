# `import --resume` skipped rows that the source had lost

- **Found by:** a review of the code (model-labelled), area operator's tools.
- **How it showed:** an import of 2,000 rows was killed after 200. The source returned on an earlier copy, and the loss was declared. `--resume` skipped 200 rows and exited with 0, and an export had 1,800.
  The same happened if the import had continued across the declaration before it was killed, and if every node returned on a copy, which needs no declaration. A cluster that `restore` fills has a new ID, so no checkpoint matches it.
- **Cause:** the checkpoint held a row count, and identified the cluster but not its history.
- **Fix:** it also holds the first and last commit index and the lineage ID, which the import reads from a member's status at most once a second. `--resume` fails if an epoch has started since the first commit, or if the commit index has gone back.
  Otherwise it needs the same lineage ID at the last commit, or a row that still has that version. A running import checks each commit index, and the epoch at its end.
  It does not write the rows again by itself, because that could overwrite later writes.
- **Rejected:** row versions and only the latest lineage ID. After a plain restart of the source, that refused an import whose last rows the application had overwritten.
- **Tests:** `TestResumedImportFailsAfterAcceptedLoss`, which fails without the fix, and `TestResumedImportComparesLineageOrRowVersions` in `cmd/freshpath`.
- **Cost:** optional fields in the checkpoint and in a member's `/v1/status`; no version changes. `--resume` commits up to two deletions of a random key. If the members' HTTP addresses drop packets, each status call takes 2 s: the first, the last, and one every 40 s.
  Any epoch fails the import, even if it lost nothing. So does a change of every row of the last transaction, if the lineage cannot be compared: no member answers, 16 terms have passed, or an election came just before that transaction.
- **Limits:** [import-history-limits](import-history-limits.md).
