package tiered

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/sortedmap"
)

// tombstone is the value in memory of an entry that is deleted from disk.
const tombstone = "\xff"

// Sorted is an ordered map. No value may be the single byte 0xFF.
type Sorted struct {
	memory *sortedmap.Map
	disk   *Disk
	id     TableID
	// getPartition returns the start of a key that all keys of a Scan share. It is nil if they share a hash tag.
	getPartition func(key []byte) []byte
}

// NewSorted returns an empty table. getPartition may be nil.
func NewSorted(id TableID, getPartition func(key []byte) []byte) *Sorted {
	return &Sorted{memory: &sortedmap.Map{}, id: id, getPartition: getPartition}
}

// appendStoredPrefix appends what precedes key on disk. The store orders its recent changes by hash tag, and does not
// cache a private key when it is written.
func (s *Sorted) appendStoredPrefix(buffer, key []byte) []byte {
	if buffer = append(buffer, keyspace.PrivatePrefix, byte(s.id)); s.getPartition == nil {
		return buffer
	}
	hash := xxh3.Hash(s.getPartition(key))
	return append(hex.AppendEncode(append(buffer, '{'), []byte{byte(hash), byte(hash >> 8)}), '}')
}

// GetResidentMap returns the whole table, or nil if it has a Disk.
func (s *Sorted) GetResidentMap() *sortedmap.Map {
	if s.disk != nil {
		return nil
	}
	return s.memory
}

// Put stores copies of key and value.
func (s *Sorted) Put(key, value []byte) { s.memory.Put(key, value) }

// Delete removes the entry at key, if there is one.
func (s *Sorted) Delete(key []byte) {
	if s.disk == nil {
		s.memory.Delete(key)
	} else {
		s.memory.Put(key, []byte(tombstone))
	}
}

// Get returns the value at key, which is empty if there is none.
func (s *Sorted) Get(key []byte) []byte {
	entries := s.memory.Iterate(keyspace.Bounds{Lower: key})
	switch found, value := entries.ReadNext(); {
	case bytes.Equal(found, key) && string(value) != tombstone:
		return value
	case bytes.Equal(found, key) || s.disk == nil:
		return nil
	default:
		return s.disk.readValue(append(s.appendStoredPrefix(nil, key), key...))
	}
}

// Scan passes the entries within bounds to visit, in their order, until it returns false. They are of one partition,
// and valid during the call.
func (s *Sorted) Scan(bounds keyspace.Bounds, visit func(key, value []byte) bool) {
	entries := s.memory.Iterate(bounds)
	recentKey, recentValue := entries.ReadNext()
	// visitRecent passes the entries in memory up to and including storedKey, or all if that is nil.
	visitRecent := func(storedKey []byte) (isReplaced, needsMore bool) {
		for ; recentKey != nil && !isReplaced; recentKey, recentValue = entries.ReadNext() {
			order := bytes.Compare(recentKey, storedKey)
			if storedKey != nil && order != 0 && order > 0 != bounds.IsReverse {
				break
			}
			if isReplaced = order == 0; string(recentValue) != tombstone && !visit(recentKey, recentValue) {
				return false, false
			}
		}
		return isReplaced, true
	}
	needsMore := true
	if s.disk != nil {
		prefix := s.appendStoredPrefix(nil, bounds.Lower)
		stored := keyspace.Bounds{
			Lower: slices.Concat(prefix, bounds.Lower), Upper: slices.Concat(prefix, bounds.Upper), IsReverse: bounds.IsReverse,
		}
		_, err := s.disk.store.Load().ScanOrdered(stored, nil, func(key, value []byte, _ freshness.CommitIndex) bool {
			var isReplaced bool
			isReplaced, needsMore = visitRecent(key[len(prefix):])
			needsMore = needsMore && (isReplaced || visit(key[len(prefix):], value))
			return needsMore
		})
		s.disk.recordError(err)
	}
	if needsMore {
		visitRecent(nil)
	}
}

// ScanAll passes every key to visit, in no particular order, until it returns false. It requires a nil getPartition.
func (s *Sorted) ScanAll(visit func(key []byte) bool) {
	entries := s.memory.Iterate(keyspace.Bounds{})
	for key, value := entries.ReadNext(); key != nil; key, value = entries.ReadNext() {
		if string(value) != tombstone && !visit(key) {
			return
		}
	}
	if s.disk == nil {
		return
	}
	prefix := s.appendStoredPrefix(nil, nil)
	s.disk.recordError(s.disk.store.Load().ScanPrefix(prefix, func(key, _ []byte, _ freshness.CommitIndex) bool {
		recent := s.memory.Iterate(keyspace.Bounds{Lower: key[len(prefix):]})
		recentKey, _ := recent.ReadNext()
		return bytes.Equal(recentKey, key[len(prefix):]) || visit(key[len(prefix):])
	}))
}

// Clone is as Rows.Clone.
func (s *Sorted) Clone() *Sorted {
	clone := *s
	clone.memory = s.memory.Clone()
	return &clone
}

// GetMemoryBytes excludes that of the Disk.
func (s *Sorted) GetMemoryBytes() int { return s.memory.GetMemoryBytes() }

// WriteTo copies the entries in memory to disk.
func (s *Sorted) WriteTo(disk *Disk) {
	var storedKey []byte
	entries := s.memory.Iterate(keyspace.Bounds{})
	for key, value := entries.ReadNext(); key != nil; key, value = entries.ReadNext() {
		if storedKey = append(s.appendStoredPrefix(storedKey[:0], key), key...); string(value) == tombstone {
			value = nil
		}
		disk.addChange(storedKey, value)
	}
}

// SetDisk is as Rows.SetDisk.
func (s *Sorted) SetDisk(disk *Disk) { s.disk, s.memory = disk, &sortedmap.Map{} }
