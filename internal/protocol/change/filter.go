package change

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const keyHashBytes = 8

// ComputeKeyHash returns the hash that stands for key in a change of KindKeyHash.
func ComputeKeyHash(key []byte) uint64 { return xxh3.Hash(key) }

// GetKeyHash returns the ComputeKeyHash of the changed key, for a change of any Kind.
func (c *Change) GetKeyHash() uint64 {
	if c.Kind == KindKeyHash {
		return binary.LittleEndian.Uint64(c.Key)
	}
	return ComputeKeyHash(c.Key)
}

// Filter selects the changes of a subscription or the rows of a snapshot.
type Filter struct {
	Slots keyspace.SlotRange
	// Tables lists the selected tables. Empty selects all.
	Tables []string
	// Partition narrows the selection of some tables.
	Partition Partition
	// IncludesPrivate selects private keys too, whatever their slot. It never crosses a subscription.
	IncludesPrivate bool
	// HashesOnly replaces each selected change by one of KindKeyHash.
	HashesOnly bool
}

// Partition excludes the keys of Tables that have a hash tag and lie outside Slots. A view builder
// needs no such input, because its output row has the same tag. An input without a tag can have its
// output row in any slot.
type Partition struct {
	Tables []string
	Slots  keyspace.SlotRange
}

func (p *Partition) excludesChange(change *Change) bool {
	return len(p.Tables) > 0 && !p.Slots.Contains(change.Slot) && containsTableOf(p.Tables, change.Key) && keyspace.GetHashTag(change.Key) != nil
}

func containsTableOf(tables []string, key []byte) bool {
	table := keyspace.GetTable(key)
	return slices.ContainsFunc(tables, func(name string) bool { return name == string(table) })
}

// Matches reports whether f selects change. A hash has no table, so only its slot is compared.
func (f *Filter) Matches(change *Change) bool {
	if change.Kind == KindKeyHash {
		return f.Slots.Contains(change.Slot)
	}
	if keyspace.IsPrivate(change.Key) {
		return f.IncludesPrivate
	}
	if table, isStatus := keyspace.CutTableStatusKey(change.Key); isStatus {
		return len(f.Tables) == 0 || slices.Contains(f.Tables, string(table))
	}
	return f.Slots.Contains(change.Slot) && (len(f.Tables) == 0 || containsTableOf(f.Tables, change.Key)) && !f.Partition.excludesChange(change)
}

// AppendMatches appends to output the changes of input that f selects and whose Index exceeds after.
func (f *Filter) AppendMatches(output, input Batch, after freshness.CommitIndex) Batch {
	var hash [keyHashBytes]byte
	var change Change
	// input[runStart:start] is selected and not copied yet.
	runStart, start := 0, 0
	for end := 0; start < len(input); start = end {
		if end = change.decodeAt(input, start); end > len(input) {
			break
		}
		isSelected := change.Index > after && f.Matches(&change)
		if isSelected && !f.HashesOnly {
			continue
		}
		output, runStart = append(output, input[runStart:start]...), end
		if isSelected {
			binary.LittleEndian.PutUint64(hash[:], change.GetKeyHash())
			output = output.Append(Change{Index: change.Index, Slot: change.Slot, Kind: KindKeyHash, Key: hash[:]})
		}
	}
	return append(output, input[runStart:start]...)
}
