package lookup

import (
	"github.com/betterfield/freshpath/internal/protocol/codec"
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

const pageHasMore = 1

// HasMore reports whether the range has rows after those of p, which then has at least one.
func (p Page) HasMore() bool { return len(p) > 0 && p[0] == pageHasMore }

// IterateRows yields the rows in the order of the range. They alias p. It stops at a malformed one.
func (p Page) IterateRows(yield func(PageRow) bool) {
	for decoder := codec.NewDecoder(p[min(1, len(p)):]); len(decoder.GetRemaining()) > 0; {
		row := PageRow{Suffix: decoder.ReadBytes(), Value: decoder.ReadBytes(), Version: readIndex(&decoder)}
		if decoder.IsMalformed() || !yield(row) {
			return
		}
	}
}

// PageBuilder encodes the first rows of a range, up to its limits.
type PageBuilder struct {
	page            Page
	limit, maxBytes int
	// RowCount is the number of rows so far, and MaxVersion the highest of their versions.
	RowCount   int
	MaxVersion freshness.CommitIndex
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
		b.page[0] = pageHasMore
		return false
	}
	b.page = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(b.page, suffix), value), version)
	b.RowCount, b.MaxVersion = b.RowCount+1, max(b.MaxVersion, version)
	return true
}

// GetPage returns a result that is valid until Reset.
func (b *PageBuilder) GetPage() Page { return b.page }
