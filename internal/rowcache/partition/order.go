package partition

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

const (
	// A chunk starts with chunkRowCount rows, and is split at twice as many.
	chunkRowCount = 64
	// orderBytesPerRow is a row's offset with its share of a chunk.
	orderBytesPerRow = 6
	// maxScanAttempts bounds the scans of a reader beside writes.
	maxScanAttempts = 4
)

// keyOrder lists the rows of a Rows by key. Its chunks divide all possible keys among them. It and each chunkContent
// are immutable, so a reader beside a write stays within them, and the sequence lock tells it afterwards.
type keyOrder []*orderChunk

type orderChunk struct {
	// separator is the offset of a record whose key is the lowest that the chunk may hold. A replaced record keeps its
	// key until the next compaction. The first chunk has none.
	separator uint32
	content   atomic.Pointer[chunkContent]
}

type chunkContent struct {
	offsets []uint32
	// lastDelete is an index since which the chunk's other keys have been absent.
	lastDelete freshness.CommitIndex
}

func newChunk(separator uint32, content *chunkContent) *orderChunk {
	chunk := &orderChunk{separator: separator}
	chunk.content.Store(content)
	return chunk
}

// IsOrdered reports whether r can be scanned. It is safe at any time.
func (r *Rows) IsOrdered() bool { return r.order.Load() != nil }

func (r *Rows) getSuffix(offset uint32) []byte {
	var row Row
	row.decodeRecord(r.bytes, int(offset))
	return row.Suffix
}

// BuildOrder makes r and its compacted copies ordered. r must not be shared yet. It takes linear time if the records
// are in key order, as a compaction leaves them.
func (r *Rows) BuildOrder() {
	offsets, lastDelete := make([]uint32, 0, r.recordCount), r.absentFrom
	for offset, row := range iterateRecords(r.getRecords()) {
		if row.IsDeleted {
			lastDelete = max(lastDelete, row.Version)
		} else {
			offsets = append(offsets, uint32(len(r.slots)*slotBytes+offset))
		}
	}
	slices.SortFunc(offsets, func(a, b uint32) int { return bytes.Compare(r.getSuffix(a), r.getSuffix(b)) })
	var order keyOrder
	for part := range slices.Chunk(offsets, chunkRowCount) {
		order = append(order, newChunk(part[0], &chunkContent{offsets: slices.Clone(part), lastDelete: lastDelete}))
	}
	if order == nil {
		order = keyOrder{newChunk(0, &chunkContent{lastDelete: lastDelete})}
	}
	r.order.Store(&order)
}

// findBoundary returns the chunk and the position at which the keys end that isBefore accepts.
func (r *Rows) findBoundary(order keyOrder, isBefore func(suffix []byte) bool) (chunkIndex, position int) {
	chunkIndex = sort.Search(len(order)-1, func(i int) bool { return !isBefore(r.getSuffix(order[i+1].separator)) })
	offsets := order[chunkIndex].content.Load().offsets
	return chunkIndex, sort.Search(len(offsets), func(i int) bool { return !isBefore(r.getSuffix(offsets[i])) })
}

// updateOrder follows the write of row at offset, during which its key has appeared, moved or been deleted.
func (r *Rows) updateOrder(row *Row, offset int, wasFound bool) {
	order := *r.order.Load()
	chunkIndex, end := r.findBoundary(order, func(suffix []byte) bool { return bytes.Compare(suffix, row.Suffix) <= 0 })
	chunk, start := order[chunkIndex], end
	if wasFound {
		start--
	}
	content, inserted := *chunk.content.Load(), []uint32{uint32(offset)}
	if row.IsDeleted {
		content.lastDelete, inserted = row.Version, nil
	}
	content.offsets = slices.Concat(content.offsets[:start], inserted, content.offsets[end:])
	if len(content.offsets) == 2*chunkRowCount {
		upper := &chunkContent{offsets: slices.Clone(content.offsets[chunkRowCount:]), lastDelete: content.lastDelete}
		content.offsets = slices.Clone(content.offsets[:chunkRowCount])
		order = slices.Concat(order[:chunkIndex+1], keyOrder{newChunk(upper.offsets[0], upper)}, order[chunkIndex+1:])
		r.order.Store(&order)
	}
	chunk.content.Store(&content)
}

// iterateRows yields each stored row and tombstone. If r is ordered, the rows come first and in their order.
func (r *Rows) iterateRows() iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		isOpen, isOrdered := true, r.IsOrdered()
		if isOrdered {
			r.scanStoredRows(nil, &lookup.Range{}, func(row *Row) bool {
				isOpen = yield(row)
				return isOpen
			})
		}
		for _, row := range iterateRecords(r.getRecords()) {
			if !isOpen || (row.IsDeleted || !isOrdered) && !yield(row) {
				return
			}
		}
	}
}

// ScanRange passes the rows of selected whose suffixes start with prefix to visit, until it returns false. It cuts
// prefix from them, and reuses the Row and its Value. It returns an index since which every other key that it has
// passed has been absent. r must be ordered.
func (r *Rows) ScanRange(prefix []byte, selected *lookup.Range, visit func(*Row) bool) (lastDelete freshness.CommitIndex) {
	if r.template.textBytes == 0 {
		return r.scanStoredRows(prefix, selected, visit)
	}
	buffer := scanBuffers.Get()
	defer scanBuffers.Put(buffer)
	return r.scanStoredRows(prefix, selected, func(row *Row) bool {
		r.template.expandRow(row, buffer)
		return visit(row)
	})
}

var scanBuffers prefetch.Pool[[]byte]

func (r *Rows) scanStoredRows(
	prefix []byte, selected *lookup.Range, visit func(*Row) bool,
) (lastDelete freshness.CommitIndex) {
	order := *r.order.Load()
	chunkIndex, position := r.findBoundary(order, func(suffix []byte) bool {
		if rest, hasPrefix := bytes.CutPrefix(suffix, prefix); hasPrefix {
			return selected.FollowsStart(rest) == selected.IsReverse
		}
		return bytes.Compare(suffix, prefix) < 0
	})
	step := 1
	if selected.IsReverse {
		step, position = -1, position-1
	}
	var row Row
	for isFirst := true; chunkIndex >= 0 && chunkIndex < len(order); chunkIndex, isFirst = chunkIndex+step, false {
		content := order[chunkIndex].content.Load()
		if lastDelete = max(lastDelete, content.lastDelete); !isFirst && selected.IsReverse {
			position = len(content.offsets) - 1
		} else if !isFirst {
			position = 0
		}
		for ; position >= 0 && position < len(content.offsets); position += step {
			var hasPrefix bool
			row.decodeRecord(r.bytes, int(content.offsets[position]))
			if row.Suffix, hasPrefix = bytes.CutPrefix(row.Suffix, prefix); !hasPrefix || !visit(&row) {
				return lastDelete
			}
		}
	}
	return lastDelete
}

// CopyPage is ScanRange into page, beside the writer. It returns the last change that the page depends on, or false if
// r is freed or writes keep overlapping.
func (r *Rows) CopyPage(
	prefix []byte, selected *lookup.Range, page *lookup.PageBuilder,
) (lastChange freshness.CommitIndex, isCopied bool) {
	for attempt, scanCount := 0, 0; attempt < maxReadAttempts && scanCount < maxScanAttempts; attempt++ {
		before := r.sequence.Load()
		if before%2 != 0 {
			continue
		}
		page.Reset(selected)
		lastChange, scanCount = 0, scanCount+1
		lastDelete := r.ScanRange(prefix, selected, func(row *Row) bool {
			lastChange = max(lastChange, row.Version)
			return page.AddRow(row.Suffix, row.Value, row.Version)
		})
		if offheap.OrderEarlierLoads(); r.sequence.Load() == before {
			return max(lastChange, lastDelete), true
		}
	}
	return 0, false
}
