// Package partition stores and transfers all rows of one partition, which are the keys that are equal through their
// hash tag (keyspace.GetPartitionPrefix).
//
// Rows holds a hash index and the records in one region outside the Go heap. One writer at a time, serialized by the
// caller, runs beside any number of readers, which validate with a sequence lock. journal/complete-partitions.md has
// the alternatives and their measurements.
//
// Invariants, each with the test that checks it:
//   - Get returns a value or an absence that the key had from its ValidFrom through the last applied transaction, or
//     no result. It never takes a row for absent (TestRowsMatchModel, TestConcurrentReadersSeeNoFalseAbsence).
//   - A row takes about 20 bytes beside its value and the part of its key after the prefix (TestRowOverhead).
//   - Compression changes no value, whatever its form (TestCompressedRowsMatchModel, FuzzTemplateIsLossless).
package partition
