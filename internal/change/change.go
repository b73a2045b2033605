// Package change defines committed changes and their one encoding, which memory, disk and the
// wire share.
package change

import (
	"errors"
	"fmt"
	"iter"

	"github.com/betterfield/freshpath/internal/codec"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/keyspace"
)

// ErrTruncated reports that a log no longer holds the changes that follow an index.
var ErrTruncated = errors.New("change log is truncated")

// Kind says what a Change does to its key.
type Kind uint8

// The kinds.
const (
	KindSet Kind = iota
	KindDelete
	// KindKeyHash only states that a key changed. Key holds its ComputeKeyHash, in little-endian order.
	KindKeyHash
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
	b = codec.AppendUint(b, change.Index)
	b = codec.AppendUint(b, uint64(change.Slot)<<kindBitCount|uint64(change.Kind))
	return codec.AppendBytes(codec.AppendBytes(b, change.Key), change.Value)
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
		for decoder := codec.NewDecoder(b); len(decoder.GetRemaining()) > 0; {
			if change := decodeChange(&decoder); decoder.IsMalformed() || !yield(change) {
				return
			}
		}
	}
}

// CutFirst returns the first change of b, which must be valid and not empty, and the others.
func (b Batch) CutFirst() (first Change, remaining Batch) {
	decoder := codec.NewDecoder(b)
	return decodeChange(&decoder), decoder.GetRemaining()
}

// Validate checks the encoding of a Batch from a socket or a disk.
func (b Batch) Validate() error {
	decoder := codec.NewDecoder(b)
	for len(decoder.GetRemaining()) > 0 {
		decodeChange(&decoder)
	}
	return decoder.Finish()
}

func decodeChange(decoder *codec.Decoder) Change {
	index := decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex))
	slotAndKind := decoder.ReadBoundedUint(keyspace.SlotCount<<kindBitCount - 1)
	change := Change{
		Index: freshness.CommitIndex(index),
		Slot:  keyspace.Slot(slotAndKind >> kindBitCount),
		Kind:  Kind(slotAndKind & (1<<kindBitCount - 1)),
		Key:   decoder.ReadBytes(),
		Value: decoder.ReadBytes(),
	}
	if change.Kind > KindKeyHash || change.Kind == KindKeyHash && len(change.Key) != keyHashBytes {
		decoder.MarkMalformed()
	}
	return change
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
	decoder := codec.NewDecoder(s.Changes)
	for lowestIndex := s.From + 1; len(decoder.GetRemaining()) > 0; {
		change := decodeChange(&decoder)
		if change.Index < lowestIndex || change.Index > s.Through {
			return fmt.Errorf("%w: change index=%d, expected %d to %d", codec.ErrMalformed, change.Index, lowestIndex, s.Through)
		}
		lowestIndex = change.Index
	}
	return decoder.Finish()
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
