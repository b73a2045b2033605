package lookup

import (
	"encoding/binary"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Page is the Value of an answer to a range read: a byte that says whether the range has further rows, and the rows.
// Throughout the answer's validity interval, they are all rows of the range up to the last of them.
type Page []byte

// PageRow is a row of a Page.
type PageRow struct {
	// Suffix is the part of the key after the prefix.
	Suffix, Value []byte
	Version       freshness.CommitIndex
}

const (
	pageHasMore = 1
	// A row starts with its version in eight bytes, the length of its suffix in two, and that of its value in four.
	// Fixed widths decode in a third of the time of varints.
	rowHeaderBytes = 14
)

// HasMore reports whether the range has rows after those of p, which then has at least one.
func (p Page) HasMore() bool { return len(p) > 0 && p[0] == pageHasMore }

// PageRows are the encoded rows of a Page, in the order of the range.
type PageRows []byte

// GetRows returns a result that aliases p.
func (p Page) GetRows() PageRows { return PageRows(p[min(1, len(p)):]) }

// CutRow returns the first row, which aliases r, and the others. A malformed row ends them.
func (r PageRows) CutRow() (row PageRow, rest PageRows, isFound bool) {
	if len(r) < rowHeaderBytes {
		return row, nil, false
	}
	suffixEnd := rowHeaderBytes + int(binary.LittleEndian.Uint16(r[8:]))
	valueEnd := suffixEnd + int(binary.LittleEndian.Uint32(r[10:]))
	if valueEnd > len(r) {
		return row, nil, false
	}
	row.Version = freshness.CommitIndex(binary.LittleEndian.Uint64(r))
	row.Suffix, row.Value = r[rowHeaderBytes:suffixEnd:suffixEnd], r[suffixEnd:valueEnd:valueEnd]
	return row, r[valueEnd:], true
}

// IterateRows yields each result of CutRow.
func (p Page) IterateRows(yield func(PageRow) bool) {
	for row, rest, isFound := p.GetRows().CutRow(); isFound && yield(row); {
		row, rest, isFound = rest.CutRow()
	}
}

// MeasureRows returns the number of rows, the bytes of their suffixes and values, and the last suffix.
func (p Page) MeasureRows() (rowCount, byteCount int, lastSuffix []byte) {
	for row := range p.IterateRows {
		rowCount, byteCount, lastSuffix = rowCount+1, byteCount+len(row.Suffix)+len(row.Value), row.Suffix
	}
	return rowCount, byteCount, lastSuffix
}

// PageBuilder encodes the first rows of a range, up to its limits.
type PageBuilder struct {
	page            Page
	limit, maxBytes int
	RowCount        int
	// HasFailedRow says that a value is from EncodeRowFailure, if its table's values are JSON.
	HasFailedRow bool
}

// Reset starts an empty page of r, and keeps the memory.
func (b *PageBuilder) Reset(r *Range) {
	*b = PageBuilder{page: append(b.page[:0], 0), limit: r.Limit, maxBytes: r.GetMaxBytes()}
}

// IsFull reports whether the page takes no further row.
func (b *PageBuilder) IsFull() bool {
	return b.RowCount == b.limit || b.RowCount > 0 && len(b.page) >= b.maxBytes
}

// AddRow takes the next row of the range. If the page is full, it only records that there are more and returns false.
func (b *PageBuilder) AddRow(suffix, value []byte, version freshness.CommitIndex) bool {
	if b.IsFull() {
		b.MarkMore()
		// The row can be a staged one that does not exist yet.
		b.HasFailedRow = b.HasFailedRow || isRowFailure(value)
		return false
	}
	page := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(b.page, uint64(version)), uint16(len(suffix)))
	b.page = append(append(binary.LittleEndian.AppendUint32(page, uint32(len(value))), suffix...), value...)
	b.RowCount, b.HasFailedRow = b.RowCount+1, b.HasFailedRow || isRowFailure(value)
	return true
}

// MarkMore records that the range has rows after those of the page.
func (b *PageBuilder) MarkMore() { b.page[0] = pageHasMore }

// GetPage returns a result that is valid until Reset.
func (b *PageBuilder) GetPage() Page { return b.page }
