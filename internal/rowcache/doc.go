// Package rowcache holds rows in memory, and keeps them up to date from change streams.
//
// A Dataset is the stream.Sink of one stream. It has the stream's position, watermarks and lineage, the entries of some
// keys, the status of each table, and a window of the latest changes. With the window, a row that was read elsewhere
// at an earlier index becomes valid through the position. It also holds every row of the partitions
// that its policy selects, and answers their other keys as absent. Datasets share the memory and the lock of a Store.
//
// The caller follows the stream, fetches rows, trims the window and applies budgets. The package performs no I/O and
// depends on no configuration, storage or metrics, so that a client can use it too.
//
// Invariants:
//   - An entry of a State's generation is valid from its ValidFrom through that State's position
//     (TestDatasetMatchesModel).
//   - A hit takes no lock: load the State, and then look the key up with a Locator.
//   - A complete partition answers as an entry does, however its load interleaves with changes, trims and gaps
//     (TestPartitionsMatchModel). Entries and partitions together stay within the Store's limit.
package rowcache
