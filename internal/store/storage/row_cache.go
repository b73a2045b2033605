package storage

import (
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// stripeCount makes it unlikely that a read shares a stripe with a segment that is being applied.
const stripeCount = 1 << 14

// maxAdmittedValueBytes leaves larger rows to their next read. They save the fewest table lookups per byte,
// and a feed that changes their sizes would push every other row out.
const maxAdmittedValueBytes = 256

// rowCache holds rows and absences outside the Go heap. Lookups take no lock. It also tells which keys
// may have changed since an index, which lets a read of many keys prove that it saw one state.
// journal/storage-reads.md has the measurements.
//
// The writer calls applyChanges before the position advances. So for a position that was loaded before
// a lookup, the result is the state at that position unless mayHaveChanged is true afterwards.
type rowCache struct {
	table *entrytable.Table
	keys  keyFilter
	// admissionBytes is the size up to which rows that were only written are admitted.
	admissionBytes int64
	// changedAt holds, for each stripe of key hashes, the index of its latest change.
	changedAt [stripeCount]atomic.Uint64
	// mutex serializes the writers of table.
	mutex sync.Mutex
}

func newRowCache(maxBytes int64) (*rowCache, error) {
	filterBytes := maxBytes / keyFilterDivisor
	table, err := entrytable.New(maxBytes - filterBytes)
	return &rowCache{table: table, keys: keyFilter{words: make([]atomic.Uint64, 1+filterBytes/wordBytes)}, admissionBytes: (maxBytes - filterBytes) / 8 * 7}, err
}

func (c *rowCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.table.Close()
}

func (c *rowCache) mayHaveChanged(hash uint64, position freshness.CommitIndex) bool {
	return c.changedAt[hash%stripeCount].Load() > uint64(position)
}

// appendValue appends the cached value of key to output. An absent key has version zero.
func (c *rowCache) appendValue(output []byte, hash uint64, key []byte) (_ []byte, version freshness.CommitIndex, isCached bool) {
	var entry entrytable.Entry
	extended := output
	if !c.table.Get(hash, key, &entry, func(value []byte) []byte {
		extended = append(extended[:len(output)], value...)
		return nil
	}) {
		return output, 0, false
	}
	return extended, entry.ValidFrom, true
}

// appendValueAt is appendValue for the state at position, which was loaded before the call.
func (c *rowCache) appendValueAt(output []byte, hash uint64, key []byte, position freshness.CommitIndex) (_ []byte, version freshness.CommitIndex, isCached bool) {
	if output, version, isCached = c.appendValue(output, hash, key); !isCached {
		return output, 0, c.keys.excludesKey(hash)
	}
	return output, version, version <= position && (version != 0 || !c.mayHaveChanged(hash, position))
}

// fill caches the row at position, unless it may have changed since.
func (c *rowCache) fill(hash uint64, key, value []byte, version, position freshness.CommitIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.mayHaveChanged(hash, position) {
		c.table.Put(hash, key, &entrytable.Entry{Value: value, ValidFrom: version, Found: version != 0})
	}
}

// applyChanges updates the keys that are cached. It admits others only into unused memory.
func (c *rowCache) applyChanges(changes change.Batch) {
	var group [entrytable.PrefetchCount]change.Change
	count := 0
	for next := range changes.All() {
		group[count] = next
		if count++; count == len(group) {
			c.applyGroup(group[:])
			count = 0
		}
	}
	c.applyGroup(group[:count])
}

func (c *rowCache) applyGroup(group []change.Change) {
	var hashes [entrytable.PrefetchCount]uint64
	for i := range group {
		hashes[i] = entrytable.ComputeHash(group[i].Key)
	}
	for _, hash := range hashes[:len(group)] {
		// These loads overlap their cache misses, which the atomic stores below cannot.
		c.changedAt[hash%stripeCount].Load()
	}
	c.keys.addKeys(hashes[:len(group)]...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.table.Prefetch(hashes[:len(group)])
	hasFreeMemory := c.table.GetStatistics().ResidentBytes < c.admissionBytes
	for i := range group {
		next := &group[i]
		c.changedAt[hashes[i]%stripeCount].Store(uint64(next.Index))
		var entry entrytable.Entry
		if next.Kind != change.KindDelete {
			entry = entrytable.Entry{Value: next.Value, ValidFrom: next.Index, Found: true}
		}
		wasResident, isStored := c.table.Overwrite(hashes[i], next.Key, &entry)
		if !isStored && (wasResident || hasFreeMemory) && len(entry.Value) <= maxAdmittedValueBytes && !keyspace.IsPrivate(next.Key) {
			c.table.Put(hashes[i], next.Key, &entry)
		}
	}
}
