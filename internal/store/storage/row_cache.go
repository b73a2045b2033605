package storage

import (
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// stripeCount makes it unlikely that a read shares a stripe with a segment that is being applied.
const stripeCount = 1 << 14

const (
	// maxSmallValueBytes separates the rows that save the most table lookups per byte. A larger row that was
	// only written gets unused memory, and is evicted first.
	maxSmallValueBytes = 256
	// rowOverheadBytes bounds a row's header, padding and share of the index.
	rowOverheadBytes = 48
)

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
	// claimedBytes sums the rows that were ever added, except for large ones that were only written.
	claimedBytes int64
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
		c.addRow(hash, key, &entrytable.Entry{Value: value, ValidFrom: version, Found: version != 0})
	}
}

func (c *rowCache) addRow(hash uint64, key []byte, entry *entrytable.Entry) {
	c.table.Put(hash, key, entry)
	c.claimedBytes += int64(rowOverheadBytes + len(key) + len(entry.Value))
}

// applyChanges updates the keys that are cached. It admits others only into memory that no read or small row has claimed,
// and none from a bulk transaction.
func (c *rowCache) applyChanges(changes change.Batch) {
	var group [entrytable.PrefetchCount]change.Change
	count, mayAdmit := 0, len(changes) <= largeSegmentBytes
	for next := range changes.All() {
		group[count] = next
		if count++; count == len(group) {
			c.applyGroup(group[:], mayAdmit)
			count = 0
		}
	}
	c.applyGroup(group[:count], mayAdmit)
}

func (c *rowCache) applyGroup(group []change.Change, mayAdmit bool) {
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
	for i := range group {
		next := &group[i]
		c.changedAt[hashes[i]%stripeCount].Store(uint64(next.Index))
		var entry entrytable.Entry
		if next.Kind != change.KindDelete {
			entry = entrytable.Entry{Value: next.Value, ValidFrom: next.Index, Found: true}
		}
		switch wasResident, isStored := c.table.Overwrite(hashes[i], next.Key, &entry); {
		case isStored || keyspace.IsPrivate(next.Key) || !wasResident &&
			(!mayAdmit || tablestatus.IsStaged(next.Value)):
		case len(entry.Value) > maxSmallValueBytes:
			if c.table.GetStatistics().ResidentBytes < c.admissionBytes {
				c.table.Put(hashes[i], next.Key, &entry)
			}
		case wasResident || c.claimedBytes < c.admissionBytes:
			c.addRow(hashes[i], next.Key, &entry)
			// This counts as a read, so the row survives the eviction of the large rows beside it.
			c.table.Get(hashes[i], next.Key, &entry, func([]byte) []byte { return nil })
		}
	}
}
