# Two more bytes in each reply made a test of congestion fail by chance

- **Found by:** the project. `TestQueueInTheNetworkIsRefusedAtOnceAndEnds` failed in 4 of 36 runs.
- **Cause:** two fixes had each added a byte to the usual reply: the start of a row's validity, and the list of blocked views. The test's link then carried 8,789 to 9,431 replies a second, in place of 10,067 to 10,505 on a95a575, against its limit of 9,000.
- **Fix:** both fields follow only if the lowest bit of the preceding number says so. 48 runs gave 9,542 to 10,095. The test is unchanged.
- **Test:** `TestRareFieldsTakeBytesOnlyWhenSet` in `internal/protocol/lookup`.
- **Cost:** None.
