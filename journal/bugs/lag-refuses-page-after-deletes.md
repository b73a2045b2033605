# While replicas lagged, a page after a large delete was refused

- **Found by:** an independent test (model-labelled).
- **How it showed:** after 500,000 deletes of small rows, or 60,000 of 1 KB, every page of 10 rows was refused, also on an `escalate` path.
- **Cause:** a page fetched every row that the window had deleted, kept them all up to 48 MiB, and patched all earlier parts again for each new one. Reads shared nothing, and left no time for an escalation.
- **Fix:** `mergeParts` replaces the parts so far by their surviving rows at the stream's position. A dataset keeps up to 8 MiB of such parts, so later and concurrent pages continue where one has ended.
  A path that may escalate stops fetching at half of its time.
- **Not chosen:** sending the deleted range to the upstream. The cache cannot know that the range has no other row.
- **Test:** `TestPagesAfterLargeDeleteFetchItsRowsOnce`. In the original case the first pages took 0.96 and 0.29 s, and later ones at most 0.01 s.
- **Cost:** the first page from each start still fetches the deleted rows. On a `refuse` path it is refused if that outlasts its deadline, and the next one continues.
