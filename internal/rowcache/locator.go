package rowcache

import (
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// MaxLocatedCount is the number of lookups whose cache misses a Locator overlaps.
const MaxLocatedCount = entrytable.PrefetchCount

// Locator looks keys up without a lock, in complete partitions and among the entries. It is reusable.
type Locator struct {
	table *entrytable.Table
	keys  [MaxLocatedCount]locatedKey
	// cursors are those of the keys without rows.
	cursors [MaxLocatedCount]uint64
}

type locatedKey struct {
	hash uint64
	// rows is nil unless the key's partition is complete.
	rows        *partition.Rows
	cursorIndex int
}

// LocateKeys starts to load the memory of up to MaxLocatedCount items. d is the dataset whose partitions apply. An
// item can be of any dataset of its Store.
func (l *Locator) LocateKeys(d *Dataset, items []lookup.Item) {
	l.table = d.store.Table
	keys, cursorCount, hasPartitions := l.keys[:len(items)], 0, !d.partitions.isEmpty()
	// The inputs of a view alternate between partitions.
	var current, previous *trackedPartition
	for i := range keys {
		key := items[i].Key
		located := locatedKey{hash: entrytable.ComputeHash(key), cursorIndex: cursorCount}
		if hasPartitions && (current == nil || !current.hasKey(key)) {
			if current, previous = previous, current; current == nil || !current.hasKey(key) {
				current = d.partitions.findPartition(keyspace.GetPartitionPrefix(key))
			}
		}
		if current != nil {
			current.readKeys.addKey(located.hash)
			located.rows = current.rows.Load()
		}
		if keys[i] = located; located.rows != nil {
			located.rows.PrefetchSlot(located.hash)
		} else {
			l.cursors[cursorCount] = located.hash
			cursorCount++
		}
	}
	if cursorCount > 0 {
		l.table.Locate(l.cursors[:cursorCount])
	}
	for i := 0; cursorCount < len(keys) && i < len(keys); i++ {
		if rows := keys[i].rows; rows != nil {
			rows.PrefetchRecord(keys[i].hash)
		}
	}
}

// GetEntry is entrytable.Table.Get for the located item at itemIndex, and reports whether it has an entry of
// generation. needsStamp prefers an entry of the table, which can be later than the stream, to a complete partition.
func (l *Locator) GetEntry(
	itemIndex int, key []byte, generation uint32, needsStamp bool,
	entry *entrytable.Entry, copyValue func([]byte) []byte,
) bool {
	located := &l.keys[itemIndex]
	if located.rows == nil {
		return l.table.GetAt(l.cursors[located.cursorIndex], key, entry, copyValue) && entry.Generation == generation
	}
	return needsStamp && l.table.Get(located.hash, key, entry, copyValue) && entry.Generation == generation ||
		located.rows.Get(located.hash, key, entry, copyValue) && entry.Generation == generation
}
