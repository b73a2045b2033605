package lookup

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const (
	// DefaultPageRows is the limit of a range read that states none.
	DefaultPageRows = 100
	// MaxPageRows is the largest limit that a user may state.
	MaxPageRows = 1000
	// MaxPageBytes is the default of Range.MaxBytes.
	MaxPageBytes = 4 << 20
)

// ErrNoRanges rejects a range read before the cluster version version.Ranges.
var ErrNoRanges = errors.New("range reads need every node at this release; then run `freshpath cluster finalize`")

// Range in a RequestHeader turns a read of keys into a read of pages. The Key of each item is then a prefix that
// includes a hash tag. Its Answer is found, and has a Page as its Value. Floor, as-of, age, validity interval and
// refusals are those of a key, so every layer routes, forwards and labels a page as it does a value.
type Range struct {
	// Limit is the most rows of a page. It is zero in a read of keys.
	Limit int
	// MaxBytes ends a page after the row that takes it to this size. Zero stands for MaxPageBytes.
	MaxBytes int
	// Start, if HasStart, is the part after the prefix of the key that precedes the page. That key need not exist.
	Start    string
	HasStart bool
	// IsReverse selects descending byte order.
	IsReverse bool
}

// IsSet reports whether r is that of a range read.
func (r *Range) IsSet() bool { return r.Limit != 0 }

// CountRows returns the most rows that a read of keyCount keys with r returns.
func (r *Range) CountRows(keyCount int) int { return keyCount * max(1, r.Limit) }

// GetMaxBytes applies the default of MaxBytes.
func (r *Range) GetMaxBytes() int { return cmp.Or(r.MaxBytes, MaxPageBytes) }

// CompareKeys compares two keys, or two suffixes, in the order of r's pages.
func (r *Range) CompareKeys(a, b []byte) int {
	if r.IsReverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// FollowsStart reports whether the key with suffix is in r.
func (r *Range) FollowsStart(suffix []byte) bool {
	return !r.HasStart || r.IsReverse && string(suffix) < r.Start || !r.IsReverse && string(suffix) > r.Start
}

// ComputeBounds returns the keys of r under prefix.
func (r *Range) ComputeBounds(prefix []byte) keyspace.Bounds {
	bounds := keyspace.Bounds{Lower: prefix, Upper: keyspace.ComputePrefixEnd(prefix), IsReverse: r.IsReverse}
	if r.HasStart {
		start := append(append(make([]byte, 0, len(prefix)+len(r.Start)+1), prefix...), r.Start...)
		if r.IsReverse {
			bounds.Upper = start
		} else {
			bounds.Lower = append(start, 0)
		}
	}
	return bounds
}

// scopeRange takes the place of the Scope in a range read, and is followed by the Range. A release without ranges
// rejects the request for it. It would skip a field, and answer with the value of the prefix.
const scopeRange = ScopeBatch + 1

func (h *RequestHeader) appendScope(buffer []byte) []byte {
	r := &h.Range
	if !r.IsSet() {
		return codec.AppendUint(buffer, h.Scope)
	}
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, scopeRange), r.Limit), r.MaxBytes)
	return codec.AppendBytes(codec.AppendBool(codec.AppendBool(buffer, r.IsReverse), r.HasStart), r.Start)
}

func (h *RequestHeader) readScope(decoder *codec.Decoder) {
	if h.Scope = Scope(decoder.ReadBoundedUint(uint64(scopeRange))); h.Scope != scopeRange {
		return
	}
	h.Scope, h.Range = ScopeTable, Range{
		Limit:     int(decoder.ReadBoundedUint(keyspace.MaxBatchKeys)),
		MaxBytes:  int(decoder.ReadBoundedUint(keyspace.MaxReadBytes)),
		IsReverse: decoder.ReadBool(), HasStart: decoder.ReadBool(), Start: decoder.ReadString(),
	}
	if !h.Range.IsSet() || len(h.Range.Start) > keyspace.MaxKeyBytes {
		decoder.MarkMalformed()
	}
}
