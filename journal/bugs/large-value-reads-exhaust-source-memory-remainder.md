# An overload of large uncached reads got small misses of other tables refused

- **Found by:** the repetition of `large-value-reads-exhaust-source-memory.md` with more clients (model-labelled).
- **How it showed:** While 1,000 clients read 45 MiB each, 7 of 14 misses of another table were refused. One read of 45 MiB over a link of 30 MiB/s passed `fillTimeout`, and was escalated.
- **Cause:** All fills shared calls and one connection to each upstream, and had one timeout whatever their size.
- **Fix:** A shared fill ends at 1 MiB. The cache estimates the size of a table's values from its replies. A read that expects 256 KiB uses a second connection, on which 48 MiB are in flight at a time, and its timeout grows with its size. One that has waited a second for its turn is refused as `overloaded`, and is not escalated.
- **Test:** `TestSmallMissDoesNotWaitBehindLargeValues`, `TestLargestReadIsFilledOverSlowLink`, `TestOneLargeValueDoesNotSerializeTheReadsOfItsTable`. In three runs of the overload on 3 cores, all 258 small misses were fresh.
- **Cost:** The first large value of a table takes one more round trip. Large reads share no fetch, and a cache runs one of 45 MiB at a time. Small keys of the overloaded table itself can wait among them. A read still ends after 2 s, so 48 MiB need a link of 24 MiB/s.
