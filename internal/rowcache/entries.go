package rowcache

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// A miss is costly if other datasets have had minCostlyGap since the last of its own. Its key then pays for a whole call
// to an upstream, which the misses of a busier dataset share.
const minCostlyGap = 4

// The methods of this file require the Store's lock. A hash is that of entrytable.ComputeHash.

// GetPosition returns the index through which every change is applied. The Tracker can be behind it.
func (d *Dataset) GetPosition() freshness.CommitIndex { return d.window.through }

// GetWindowStart returns the index after which the window has every change.
func (d *Dataset) GetWindowStart() freshness.CommitIndex { return d.window.from }

// GetWindowBytes returns the size of the window.
func (d *Dataset) GetWindowBytes() int { return d.window.byteCount }

// EncodeLineage returns lookup.RequestHeader.Lineage, for a read whose rows are to be patched.
func (d *Dataset) EncodeLineage() string {
	return d.Tracker.GetLineage().EncodeRange(d.window.from, d.window.through)
}

// PeekEntry finds key in the table or in a complete partition, without counting a use. Its value is valid until the
// next call of a method that requires the lock.
func (d *Dataset) PeekEntry(hash uint64, key []byte, entry *entrytable.Entry) bool {
	if d.peekTable(hash, key, entry) {
		return true
	}
	rows := d.findRows(key)
	if rows != nil {
		rows.Peek(hash, key, entry)
	}
	return rows != nil
}

func (d *Dataset) peekTable(hash uint64, key []byte, entry *entrytable.Entry) bool {
	return d.store.Table.Peek(hash, key, entry) && entry.Generation == d.generation.Load()
}

// PatchEntry makes entry, which is valid through knownIndex, valid through the position too. It reports false if the
// window does not reach back that far.
func (d *Dataset) PatchEntry(hash uint64, key []byte, knownIndex freshness.CommitIndex, entry *entrytable.Entry) bool {
	return d.window.patchEntry(hash, key, knownIndex, entry)
}

// StoreEntry stores an entry that is valid through the position, unless the key has a later one.
func (d *Dataset) StoreEntry(hash uint64, key []byte, entry entrytable.Entry) (wasResident bool) {
	entry.Generation, entry.IsCostly = d.generation.Load(), d.store.storedCount-d.lastStoredCount >= minCostlyGap
	d.store.storedCount++
	d.lastStoredCount = d.store.storedCount
	var resident entrytable.Entry
	wasResident = d.store.Table.Peek(hash, key, &resident)
	if !wasResident || resident.Generation != entry.Generation || resident.GetKnownIndex() <= entry.GetKnownIndex() {
		d.store.Table.Put(hash, key, &entry)
		d.hasEntries = true
	}
	return wasResident
}

// FindVersion returns the value or the absence that key had at index, if the window knows it.
func (d *Dataset) FindVersion(hash uint64, key []byte, index freshness.CommitIndex) (_ entrytable.Entry, isKnown bool) {
	if version := d.window.findVersion(hash, key, index); version != nil && index <= d.window.through {
		return version.convertToEntry(), true
	}
	return entrytable.Entry{ValidFrom: index}, d.wasAbsent(hash, key, index)
}

// wasAbsent reports whether the window shows that key was absent at index. A partition dates the absence of a key by
// the deletes of others, so that can be valid from earlier than its entry says.
func (d *Dataset) wasAbsent(hash uint64, key []byte, index freshness.CommitIndex) bool {
	w, rows := &d.window, d.findRows(key)
	if rows == nil || index < w.minKnownIndex || index > w.through ||
		index < w.from && w.deletes.mayHaveDeleteAfter(hash, index) {
		return false
	}
	var current entrytable.Entry
	rows.Peek(hash, key, &current)
	isAbsent := !current.Found
	for later := range w.iterateChanges(hash, key, index) {
		isAbsent = later.replaced.index != 0 && !later.replaced.isFound
	}
	return isAbsent
}

// IsAbsentSince reports whether key was absent at every index from index through the position.
func (d *Dataset) IsAbsentSince(hash uint64, key []byte, index freshness.CommitIndex) bool {
	for range d.window.iterateChanges(hash, key, index) {
		return false
	}
	return d.wasAbsent(hash, key, index)
}
