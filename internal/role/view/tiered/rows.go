package tiered

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
)

const (
	// rowsMarker starts the stored keys of Rows.
	rowsMarker = 'r'
	// cachedRowBytes is the overhead of a row in the cache of a Disk.
	cachedRowBytes    = 48
	warmedBatchLength = 1024
)

// Tiers says where a lookup searches.
type Tiers bool

// MemoryOnly suits a write that does not depend on the previous row.
const (
	AllTiers   Tiers = true
	MemoryOnly Tiers = false
)

// Rows maps keys to versioned values, which are not empty.
type Rows struct {
	// memory has an empty value for a row that is deleted from disk.
	memory *rowtable.Table
	disk   *Disk
	id     TableID
	seed   uint64
}

// NewRows returns an empty table.
func NewRows(id TableID) *Rows {
	seed := rand.Uint64()
	return &Rows{memory: rowtable.New(seed), id: id, seed: seed}
}

func (r *Rows) appendStoredKey(buffer, key []byte) []byte {
	return append(append(buffer, rowsMarker, byte(r.id)), key...)
}

func decodeRow(key, stored []byte) rowtable.Row {
	if len(stored) == 0 {
		return rowtable.Row{Key: key}
	}
	version, value := codec.CutUint(stored)
	return rowtable.Row{Key: key, Value: value, Version: freshness.CommitIndex(version)}
}

// resolveRow takes the row of key in memory.
func (r *Rows) resolveRow(key []byte, row rowtable.Row) rowtable.Row {
	switch {
	case row.Version == 0:
		storedKey := r.appendStoredKey(make([]byte, 0, len(key)+2), key)
		return decodeRow(storedKey[len(storedKey)-len(key):], r.disk.readValue(storedKey))
	case len(row.Value) == 0:
		return rowtable.Row{Key: row.Key}
	default:
		return row
	}
}

// Get is as rowtable.Table.Get.
func (r *Rows) Get(key []byte) rowtable.Row {
	if r.disk == nil {
		return r.memory.Get(key)
	}
	return r.resolveRow(key, r.memory.Get(key))
}

// HashKey returns the hash of key, which a spill does not change.
func (r *Rows) HashKey(key []byte) rowtable.Hash { return r.memory.HashKey(key) }

// Seek is as rowtable.Table.Seek. Remove the row with Delete.
func (r *Rows) Seek(c *rowtable.Cursor, key []byte, hash rowtable.Hash, tiers Tiers) {
	if r.memory.Seek(c, key, hash); r.disk != nil && tiers == AllTiers {
		c.Row = r.resolveRow(key, c.Row)
	}
}

// Delete removes the row at c.Key, if there is one.
func (r *Rows) Delete(c *rowtable.Cursor) {
	if r.disk == nil {
		c.Delete()
	} else {
		c.Put(nil, 1)
	}
}

// All yields the rows in no particular order. They stay valid. r may be spilled meanwhile, but not written.
func (r *Rows) All() iter.Seq[rowtable.Row] {
	return func(yield func(rowtable.Row) bool) {
		memory, disk := r.memory, r.disk
		for row := range memory.All() {
			if len(row.Value) > 0 && !yield(row) {
				return
			}
		}
		if disk == nil {
			return
		}
		prefix := r.appendStoredKey(nil, nil)
		disk.recordError(disk.store.Load().ScanPrefix(prefix, func(key, stored []byte, _ freshness.CommitIndex) bool {
			key = key[len(prefix):]
			copied := slices.Concat(key, stored)
			return memory.Get(key).Version != 0 || yield(decodeRow(copied[:len(key):len(key)], copied[len(key):]))
		}))
	}
}

// Clone returns a read-only copy, which may be read while r is written. If r has a Disk, it is valid until the next
// WriteTo.
func (r *Rows) Clone() *Rows {
	clone := *r
	clone.memory = r.memory.Clone()
	return &clone
}

// GetSize returns the number of rows in memory, and their encoded size.
func (r *Rows) GetSize() (rowCount, byteCount int) { return r.memory.GetSize() }

// GetMemoryBytes excludes that of the Disk.
func (r *Rows) GetMemoryBytes() int { return r.memory.GetMemoryBytes() }

// WriteTo copies the rows in memory to disk.
func (r *Rows) WriteTo(disk *Disk) {
	var key, value []byte
	for row := range r.memory.All() {
		if key = r.appendStoredKey(key[:0], row.Key); len(row.Value) == 0 {
			disk.addChange(key, nil)
			continue
		}
		value = append(codec.AppendUint(value[:0], row.Version), row.Value...)
		disk.addChange(key, value)
	}
}

// SetDisk frees the memory of r, all of whose rows must have been committed to disk.
func (r *Rows) SetDisk(disk *Disk) {
	if r.disk = disk; r.memory.GetMemoryBytes() > 0 {
		r.memory = rowtable.New(r.seed)
	}
}

// WarmCache reads the rows of all Rows in key order, as far as the cache of d goes or until ctx ends. That costs a
// tenth of the misses that it saves. It may run concurrently with any call.
func (d *Disk) WarmCache(ctx context.Context) {
	var keys [][]byte
	var keyBytes []byte
	store, remainingBytes := d.store.Load(), d.GetMemoryBytes()/2
	// The next read of the view finds any failure of the store.
	_ = store.ScanPrefix([]byte{rowsMarker}, func(key, value []byte, _ freshness.CommitIndex) bool {
		keyBytes = append(keyBytes, key...)
		keys = append(keys, keyBytes[len(keyBytes)-len(key):])
		remainingBytes -= cachedRowBytes + len(key) + len(value)
		if len(keys) < warmedBatchLength {
			return true
		}
		_, err := store.ReadRows(keys, func(int, []byte, freshness.CommitIndex) {})
		keys, keyBytes = keys[:0], keyBytes[:0]
		return err == nil && remainingBytes > 0 && ctx.Err() == nil
	})
}

// Prefetcher is a rowtable.Prefetcher that also loads rows from a Disk into its cache, in key order or in parallel.
type Prefetcher struct {
	rows rowtable.Prefetcher
	disk *Disk
	// keyBytes backs storedKeys.
	keyBytes   []byte
	storedKeys [][]byte
}

// AddKey schedules the row at key, and returns its hash.
func (p *Prefetcher) AddKey(table *Rows, key []byte, tiers Tiers) rowtable.Hash {
	if table.disk != nil && tiers == AllTiers && table.memory.Get(key).Version == 0 {
		start := len(p.keyBytes)
		p.disk, p.keyBytes = table.disk, table.appendStoredKey(p.keyBytes, key)
		p.storedKeys = append(p.storedKeys, p.keyBytes[start:])
	}
	return p.rows.AddKey(table.memory, key)
}

// Flush loads the scheduled rows.
func (p *Prefetcher) Flush() {
	if p.rows.Flush(); len(p.storedKeys) > 1 {
		_, err := p.disk.store.Load().ReadRows(p.storedKeys, func(int, []byte, freshness.CommitIndex) {})
		p.disk.recordError(err)
	}
	p.keyBytes, p.storedKeys = p.keyBytes[:0], p.storedKeys[:0]
}
