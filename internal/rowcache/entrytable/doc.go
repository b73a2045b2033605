// Package entrytable stores cache entries outside the Go heap, under a byte limit.
//
// One writer at a time, serialized by the caller, runs beside any number of lock-free readers.
// Entries are appended to pages, which form the queues of S3-FIFO. An open-addressing index maps
// hashes to entries. journal/cache-memory-layout.md has the alternatives and their measurements.
//
// Invariants, each with the test that checks it:
//
//   - Get returns the entry of the latest Put that has returned, a concurrent one, or nothing. It never
//     returns a mixture, however the memory is reused meanwhile (TestConcurrentReadersSeeWholeEntries,
//     TestTableMatchesModel).
//   - A pinned value does not change (TestPinnedValueSurvivesRewritesAndEviction).
//   - Pages and index together stay within the byte limit (TestTableMatchesModel).
//   - Keys that are read once do not displace keys that are read often (TestScanKeepsFrequentKeys).
//   - A record must be read in proportion to its size to stay (TestLargeRecordsDoNotDisplaceEquallyPopularSmallOnes,
//     TestFrequentLargeRecordStaysAmongSmallOnes), and less often if its miss is costly
//     (TestSmallAndCostlyRecordsStayLonger, TestCostlyRecordsTakeBoundedShare).
//   - Get allocates nothing, and stops writing to shared memory once an entry's frequency has
//     saturated (TestGetDoesNotAllocate).
//
// Readers validate with a sequence lock. The writer makes the sequence number of an entry's stripe odd
// while it modifies, moves or removes the entry, so memory is reused only after that number has changed.
package entrytable
