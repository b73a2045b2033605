# Pages with a long prefix exceeded the reply memory

- **Found by:** a model tester.
- **How it showed:** 3,000 clients that did not read each asked for three pages of 1,000 rows with a prefix of 4,000 bytes. The cache grew to 1,771 MiB.
- **Cause:** a page was admitted by the size of its suffixes and values, while its reply repeats the prefix for each row.
- **Fix:** the cache also reserves the prefix of each row. The same cache peaks at 830 MiB.
- **Test:** `TestPageIsChargedForThePrefixOfEachRow` in `internal/role/cache`.
- **Cost:** a page that was not resident is measured once more.
