package change

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ComputeKeyHash returns the hash of key for tables in memory.
func ComputeKeyHash(key []byte) uint64 { return xxh3.Hash(key) }

// Filter selects the changes of a subscription or the rows of a snapshot.
type Filter struct {
	Slots keyspace.SlotRange
	// Tables lists the selected tables. Empty selects all.
	Tables []string
	// Partition narrows the selection of some tables.
	Partition Partition
	// IncludesPrivate selects private keys too, whatever their slot. It never crosses a subscription.
	IncludesPrivate bool
	// ResolvesRows gives a snapshot of Tables the results of tablestatus.Status.ResolveRow instead of the stored rows.
	ResolvesRows bool `json:",omitempty"`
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

// containsTableOf relies on the absence of a colon from the name of a table.
func containsTableOf(tables []string, key []byte) bool {
	for _, name := range tables {
		if len(key) > len(name) && key[len(name)] == ':' && string(key[:len(name)]) == name {
			return true
		}
	}
	return false
}

// Matches reports whether f selects change.
func (f *Filter) Matches(change *Change) bool {
	if keyspace.IsPrivate(change.Key) {
		return f.IncludesPrivate
	}
	if table, isStatus := keyspace.CutTableStatusKey(change.Key); isStatus {
		return len(f.Tables) == 0 || string(table) == keyspace.AllTables || slices.Contains(f.Tables, string(table))
	}
	return f.Slots.Contains(change.Slot) && (len(f.Tables) == 0 || containsTableOf(f.Tables, change.Key)) && !f.Partition.excludesChange(change)
}

// An output above largeOutputBytes grows once for the rest of its input. Growth by append would allocate five
// times the size of a large transaction.
const largeOutputBytes = 1 << 20

// AppendMatches appends to output the changes of input that f selects and whose Index exceeds after.
func (f *Filter) AppendMatches(output, input Batch, after freshness.CommitIndex) Batch {
	var change Change
	// input[runStart:start] is selected and not copied yet.
	runStart, start := 0, 0
	for end := 0; start < len(input); start = end {
		if end = change.DecodeAt(input, start); end > len(input) {
			break
		}
		if change.Index <= after || !f.Matches(&change) {
			if runStart < start {
				if len(output)+start-runStart > max(cap(output), largeOutputBytes) {
					output = append(make(Batch, 0, len(output)+len(input)-runStart), output...)
				}
				output = append(output, input[runStart:start]...)
			}
			runStart = end
		}
	}
	return append(output, input[runStart:start]...)
}
