package rowcache

import (
	"math/rand/v2"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// pageSampleCount is the number of pages from memory for which one is measured, so that readers rarely write.
const pageSampleCount = 8

// RowVisitor takes the next stored row of a range, or a delete, and reports whether it needs more. suffix follows the
// range's prefix. Both are valid during the call.
type RowVisitor func(suffix []byte, row tablestatus.Row) bool

// findOrderedRows returns nil rows unless the partition of prefix is complete and ordered.
func (d *Dataset) findOrderedRows(prefix []byte) (*trackedPartition, *partition.Rows) {
	if tracked := d.partitions.findPartition(prefix); tracked != nil {
		if rows := tracked.rows.Load(); rows != nil && rows.IsOrdered() {
			return tracked, rows
		}
	}
	return nil, nil
}

// CopyPage builds a page of stored rows from a complete partition, without the lock. If the result is of state's
// generation and is valid from no later than its position, it is valid at that position. A later one can hold a part
// of a transaction, so it is not returned.
func (d *Dataset) CopyPage(
	state State, prefix []byte, selected *lookup.Range, page *lookup.PageBuilder,
) (validFrom freshness.CommitIndex, isCopied bool) {
	tracked, rows := d.findOrderedRows(prefix)
	if rows == nil || d.generation.Load() != state.Generation {
		return 0, false
	}
	validFrom, isCopied = rows.CopyPage(prefix[len(tracked.prefix):], selected, page)
	if !isCopied || validFrom > state.Progress.Position {
		return 0, false
	}
	if rand.N(pageSampleCount) == 0 {
		tracked.pageBytes.Add(int64(pageSampleCount * computePageCost(len(page.GetPage()))))
	}
	return validFrom, true
}

// The methods below require the Store's lock.

// ScanPartition passes the rows of a range at the position to visit, if they are in a complete partition. It returns an
// index since which the other keys that it has passed have been absent.
func (d *Dataset) ScanPartition(
	prefix []byte, selected *lookup.Range, visit RowVisitor,
) (lastDelete freshness.CommitIndex, isComplete bool) {
	tracked, rows := d.findOrderedRows(prefix)
	if rows == nil {
		return 0, false
	}
	byteCount := 0
	lastDelete = rows.ScanRange(prefix[len(tracked.prefix):], selected, func(row *partition.Row) bool {
		byteCount += len(row.Suffix) + len(row.Value)
		return visit(row.Suffix, tablestatus.Row{Value: row.Value, IsFound: true, Version: row.Version})
	})
	tracked.pageBytes.Add(int64(computePageCost(byteCount)))
	return lastDelete, true
}

// CanPatch reports whether a page that was read at knownIndex can be made valid through the position.
func (d *Dataset) CanPatch(knownIndex freshness.CommitIndex) bool {
	return knownIndex >= d.window.through || knownIndex >= max(d.window.from, d.window.minKnownIndex)
}

// HasChangeAfter reports whether a key with prefix may have changed after knownIndex. It requires CanPatch.
func (d *Dataset) HasChangeAfter(prefix []byte, knownIndex freshness.CommitIndex) bool {
	for range d.iterateChangedKeys(new(lookup.Range).ComputeBounds(prefix), knownIndex, 0) {
		return true
	}
	return false
}

// PageExtent describes a page from which deleted rows have been removed. It is zero for any other.
type PageExtent struct {
	// LastSuffix is where the page's part of the range ends, which can be after its last row.
	LastSuffix []byte
	// DeletedKeyCount is the number of removed rows.
	DeletedKeyCount int
}

// PatchPage passes the rows of page, which is that of selected at knownIndex, to visit, together with the later
// changes of their part of the range. It reports whether visit needs more. It requires CanPatch.
func (d *Dataset) PatchPage(
	prefix []byte, selected *lookup.Range, page lookup.Page, extent PageExtent, knownIndex freshness.CommitIndex, visit RowVisitor,
) (needsMore bool) {
	row, rest, hasRow := page.GetRows().CutRow()
	// visitRowsBefore takes a nil suffix for the end of the range.
	visitRowsBefore := func(suffix []byte) bool {
		for ; hasRow && (suffix == nil || selected.CompareKeys(row.Suffix, suffix) < 0); row, rest, hasRow = rest.CutRow() {
			if !visit(row.Suffix, tablestatus.Row{Value: row.Value, IsFound: true, Version: row.Version}) {
				return false
			}
		}
		return true
	}
	if knownIndex >= d.window.through {
		return visitRowsBefore(nil)
	}
	for key := range d.iterateChangedKeys(selected.ComputeBounds(prefix), knownIndex, extent.DeletedKeyCount) {
		suffix := key[len(prefix):]
		if !visitRowsBefore(suffix) {
			return false
		} else if !hasRow && page.HasMore() && (extent.LastSuffix == nil || selected.CompareKeys(suffix, extent.LastSuffix) > 0) {
			return true
		}
		isInPage := hasRow && string(row.Suffix) == string(suffix)
		var changed entrytable.Entry
		d.window.patchEntry(entrytable.ComputeHash(key), key, knownIndex, &changed)
		if changed.ValidFrom == 0 || !isInPage && negativecontrol.IsEnabled(negativecontrol.OmittedPageRows) {
			continue
		}
		if isInPage {
			row, rest, hasRow = rest.CutRow()
		}
		if !visit(suffix, tablestatus.Row{Value: changed.Value, IsFound: changed.Found, Version: changed.ValidFrom}) {
			return false
		}
	}
	return visitRowsBefore(nil)
}

// RecordPageMiss counts a fetched page of byteCount bytes, and reports whether PlanPartitions has something to decide.
// No entry keeps a page, so each read of one counts as misses of distinct keys.
func (d *Dataset) RecordPageMiss(prefix []byte, byteCount int) (needsPlan bool) {
	cost := computePageCost(byteCount)
	d.store.missCount += uint64(cost / pageEntryBytes)
	if tracked := d.trackMissedPartition(keyspace.GetPartitionPrefix(prefix)); tracked != nil {
		tracked.usage.recordMisses(d.policy.round, cost/pageEntryBytes, cost)
		tracked.usage.needsOrder = true
		tracked.pageBytes.Add(int64(cost))
	}
	return !d.partitions.isEmpty()
}

func computePageCost(byteCount int) int { return pageFillBytes + byteCount }
