// Package change defines committed changes and their one encoding, which memory, disk and the
// wire share.
package change

import (
	"errors"
	"fmt"
	"iter"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ErrTruncated reports that a log no longer holds the changes that follow an index.
var ErrTruncated = errors.New("change log is truncated")

// Kind says what a Change does to its key.
type Kind uint8

// The kinds.
const (
	KindSet Kind = iota
	KindDelete
)

const kindBitCount = 2

// Change is one write of a committed transaction. In a snapshot, Index is the row's version.
type Change struct {
	Index freshness.CommitIndex
	Slot  keyspace.Slot
	Kind  Kind
	Key   []byte
	Value []byte
}

// Batch is a sequence of encoded changes. A transaction is a run of changes with one Index, and it
// changes each key at most once. A Batch is immutable once it has been passed to another component.
type Batch []byte

// Append returns b with change added.
func (b Batch) Append(change Change) Batch {
	return b.AppendFields(change.Index, change.Slot, change.Kind, change.Key, change.Value)
}

// AppendFields is Append without the copy of a Change.
func (b Batch) AppendFields(index freshness.CommitIndex, slot keyspace.Slot, kind Kind, key, value []byte) Batch {
	b = codec.AppendUint(b, index)
	b = codec.AppendUint(b, uint64(slot)<<kindBitCount|uint64(kind))
	return codec.AppendBytes(codec.AppendBytes(b, key), value)
}

// AppendSet returns b with a write of value to key added.
func (b Batch) AppendSet(index freshness.CommitIndex, key, value []byte) Batch {
	return b.Append(Change{Index: index, Slot: keyspace.ComputeSlot(key), Kind: KindSet, Key: key, Value: value})
}

// AppendDelete returns b with a delete of key added.
func (b Batch) AppendDelete(index freshness.CommitIndex, key []byte) Batch {
	return b.Append(Change{Index: index, Slot: keyspace.ComputeSlot(key), Kind: KindDelete, Key: key})
}

// All yields the changes, which alias b. It stops at a malformed one; Validate reports that.
func (b Batch) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		var change Change
		for offset := 0; offset < len(b); {
			if offset = change.DecodeAt(b, offset); offset > len(b) || !yield(change) {
				return
			}
		}
	}
}

// CutFirst returns the first change of b, which must be valid and not empty, and the others.
func (b Batch) CutFirst() (first Change, remaining Batch) {
	end := first.DecodeAt(b, 0)
	return first, b[end:]
}

// TrimThrough returns the changes of b whose Index exceeds index. b must be valid and in commit order.
func (b Batch) TrimThrough(index freshness.CommitIndex) Batch {
	for len(b) > 0 {
		first, remaining := b.CutFirst()
		if first.Index > index {
			break
		}
		b = remaining
	}
	return b
}

// Validate checks the encoding of a Batch from a socket or a disk.
func (b Batch) Validate() error {
	var change Change
	for offset := 0; offset < len(b); {
		if offset = change.DecodeAt(b, offset); offset > len(b) {
			return codec.ErrMalformed
		}
	}
	return nil
}

// DecodeAt sets c to the change at offset and returns its end, which exceeds len(b) if it is malformed.
// Every node decodes every change several times, and a codec.Decoder takes twice as long.
func (c *Change) DecodeAt(b Batch, offset int) int {
	index, offset := decodeUint(b, offset)
	slotAndKind, offset := decodeUint(b, offset)
	keyLength, keyStart := decodeUint(b, offset)
	keyEnd := keyStart + int(min(keyLength, uint64(len(b))))
	valueLength, valueStart := decodeUint(b, keyEnd)
	end := valueStart + int(min(valueLength, uint64(len(b))))
	c.Index, c.Slot, c.Kind = freshness.CommitIndex(index), keyspace.Slot(slotAndKind>>kindBitCount), Kind(slotAndKind&(1<<kindBitCount-1))
	if end > len(b) || c.Index > freshness.MaxCommitIndex || slotAndKind >= keyspace.SlotCount<<kindBitCount ||
		c.Kind > KindDelete {
		return len(b) + 1
	}
	c.Key, c.Value = b[keyStart:keyEnd:keyEnd], b[valueStart:end:end]
	return end
}

// decodeUint returns the varint at offset and its end, which exceeds len(b) if there is none.
func decodeUint(b Batch, offset int) (value uint64, end int) {
	for shift := 0; offset < len(b) && shift < 63; shift += 7 {
		next := b[offset]
		offset++
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			return value, offset
		}
	}
	return 0, len(b) + 1
}

// Segment holds every change with From < Index <= Through that passes its stream's Filter, as whole
// transactions in commit order. Consecutive segments share a bound, so a gap is detectable.
type Segment struct {
	From, Through freshness.CommitIndex
	Changes       Batch
}

// Validate checks the encoding and the order of a Segment from a socket or a disk.
func (s Segment) Validate() error {
	if s.Through < s.From {
		return fmt.Errorf("%w: segment from=%d through=%d", codec.ErrMalformed, s.From, s.Through)
	}
	var change Change
	for offset, lowestIndex := 0, s.From+1; offset < len(s.Changes); {
		if offset = change.DecodeAt(s.Changes, offset); offset > len(s.Changes) {
			return codec.ErrMalformed
		}
		if change.Index < lowestIndex || change.Index > s.Through {
			return fmt.Errorf("%w: change index=%d, expected %d to %d", codec.ErrMalformed, change.Index, lowestIndex, s.Through)
		}
		lowestIndex = change.Index
	}
	return nil
}

// Snapshot iterates over the rows that pass a Filter, all at one index.
type Snapshot interface {
	// GetIndex returns the index at which the rows are the source's state.
	GetIndex() freshness.CommitIndex
	// ReadRows returns about maxBytes of rows in ascending key order, and io.EOF after the last.
	ReadRows(maxBytes int) (Batch, error)
	Close() error
}

// Restore replaces a dataset by a Snapshot. Until Commit, readers see the previous content.
type Restore interface {
	// AddRows takes the next rows, in ascending key order. The Restore may keep them.
	AddRows(rows Batch) error
	// Commit switches to the new content atomically, and ends the Restore even if it fails.
	Commit() error
	Abort()
}
