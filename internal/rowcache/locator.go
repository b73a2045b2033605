package rowcache

import (
	"encoding/binary"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// MaxLocatedCount is the number of lookups whose cache misses a Locator overlaps.
const MaxLocatedCount = entrytable.PrefetchCount

// Four prefetches at this distance cover the usual search of an index.
const slotStride = 8

// Locator looks keys up without a lock, in complete partitions and among the entries. It is reusable.
type Locator struct {
	// SkippedTables have no entries and no partitions. GetEntry must not be called for their keys.
	SkippedTables []keyspace.TablePrefix

	table *entrytable.Table
	keys  [MaxLocatedCount]locatedKey
	runs  [MaxLocatedCount]keyRun
	// cursors are those of the keys without rows. addresses are those of the next prefetch.
	cursors   [MaxLocatedCount]uint64
	addresses [MaxLocatedCount]int
	// value is scratch memory of partition.Rows.Get.
	value []byte
}

type locatedKey struct {
	hash uint64
	// rows is nil unless the key's partition is complete.
	rows *partition.Rows
	// position is the key's index in Locator.runs at first, and then that in Locator.cursors or a result of
	// partition.Rows.LocateRecord.
	position int
}

// keyRun is the partition of some nearby keys, which share its lookup.
type keyRun struct {
	id prefixID
	// itemIndex is that of the first key.
	itemIndex int
	// lastWord is the end of the prefix, whose length is wordEnd, unless that is zero.
	lastWord uint64
	wordEnd  int
	tracked  *trackedPartition
	rows     *partition.Rows
}

// LocateKeys starts to load the memory of up to MaxLocatedCount items. d is the dataset whose partitions apply. An
// item can be of any dataset of its Store.
func (l *Locator) LocateKeys(d *Dataset, items []lookup.Item) {
	l.table = d.store.Table
	keys, cursors, addresses := l.keys[:len(items)], l.cursors[:0], l.addresses[:0]
	hasRuns := l.locateRuns(&d.partitions, items)
	for i := range keys {
		key := &keys[i]
		var tracked *trackedPartition
		if key.rows = nil; hasRuns && l.runs[key.position].tracked != nil {
			tracked, key.rows = l.runs[key.position].tracked, l.runs[key.position].rows
		} else if l.isSkipped(items[i].Key) {
			continue
		}
		hash := entrytable.ComputeHash(items[i].Key)
		if key.hash = hash; tracked != nil {
			tracked.readKeys.addKey(hash)
		}
		if key.rows != nil {
			addresses = append(addresses, key.rows.GetSlotAddress(hash))
		} else {
			key.position, cursors = len(cursors), append(cursors, hash)
		}
	}
	if len(addresses) > 0 {
		prefetch.LoadLines(nil, addresses, slotStride)
		addresses = addresses[:0]
		recordBytes := 0
		for i := range keys {
			if key := &keys[i]; key.rows != nil {
				var address int
				key.position, address = key.rows.LocateRecord(key.hash)
				addresses, recordBytes = append(addresses, address), max(recordBytes, key.rows.GetMeanRecordBytes())
			}
		}
		prefetchRecords(addresses, recordBytes)
	}
	if len(cursors) > 0 {
		l.table.Locate(cursors)
	}
}

func (l *Locator) isSkipped(key []byte) bool {
	for i := range l.SkippedTables {
		if l.SkippedTables[i].HasKey(key) {
			return true
		}
	}
	return false
}

// prefetchRecords loads lines that span a record of meanBytes. The processor's own prefetcher continues a longer one.
func prefetchRecords(addresses []int, meanBytes int) {
	prefetch.LoadLines(nil, addresses, min(cacheLineBytes, meanBytes/3+1))
}

// locateChanges sets partitions to those of up to MaxLocatedCount changes, and starts to load their records. The caller
// holds the Store's lock.
func (x *partitionDirectory) locateChanges(changes []change.Change, hashes []uint64, partitions []*trackedPartition) {
	buckets := x.buckets.Load()
	if buckets == nil {
		return
	}
	var ids [MaxLocatedCount]prefixID
	for i := range changes {
		ids[i] = identifyPrefix(changes[i].Key)
		partitions[i] = x.getBucket(*buckets, ids[i]).Load()
		prefetch.Load(partitions[i])
	}
	var complete [MaxLocatedCount]*partition.Rows
	for i := range changes {
		if partitions[i] = partitions[i].searchChain(ids[i], changes[i].Key); partitions[i] != nil {
			complete[i] = partitions[i].rows.Load()
			prefetch.Load(complete[i])
		}
	}
	addresses, recordBytes := make([]int, 0, MaxLocatedCount), 0
	for i, rows := range complete[:len(changes)] {
		if rows != nil {
			addresses = append(addresses, rows.GetSlotAddress(hashes[i]))
		}
	}
	prefetch.LoadLines(nil, addresses, slotStride)
	addresses = addresses[:0]
	for i, rows := range complete[:len(changes)] {
		if rows != nil {
			_, address := rows.LocateRecord(hashes[i])
			addresses, recordBytes = append(addresses, address), max(recordBytes, rows.GetMeanRecordBytes())
		}
	}
	prefetchRecords(addresses, recordBytes)
}

// locateRuns gives each item a run, unless there are no partitions. It takes each step for all runs, so that their
// cache misses overlap.
func (l *Locator) locateRuns(partitions *partitionDirectory, items []lookup.Item) (hasRuns bool) {
	buckets, runs := partitions.buckets.Load(), l.runs[:0]
	if buckets == nil {
		return false
	}
	for i := range items {
		// The inputs of a view alternate between two partitions.
		key, position := items[i].Key, len(runs)-1
		if position < 0 || !runs[position].hasKey(key) {
			if position--; position < 0 || !runs[position].hasKey(key) {
				runs, position = addRun(runs, items, i)
			}
		}
		l.keys[i].position = position
	}
	for i := range runs {
		runs[i].tracked = partitions.getBucket(*buckets, runs[i].id).Load()
		prefetch.Load(runs[i].tracked)
	}
	for i := range runs {
		run := &runs[i]
		if run.tracked = run.tracked.searchChain(run.id, items[run.itemIndex].Key); run.tracked != nil {
			run.rows = run.tracked.rows.Load()
			prefetch.Load(run.rows)
		}
	}
	return true
}

// hasKey compares two words, and so declines a prefix that has under 8 or over maxShortPrefixBytes bytes.
func (r *keyRun) hasKey(key []byte) bool {
	return r.wordEnd >= 8 && r.wordEnd <= len(key) && binary.LittleEndian.Uint64(key[r.wordEnd-8:]) == r.lastWord &&
		binary.LittleEndian.Uint64(key) == r.id.low
}

// addRun returns the position of the run of the item at itemIndex, which is one of the last two or else a new one.
func addRun(runs []keyRun, items []lookup.Item, itemIndex int) (_ []keyRun, position int) {
	key := items[itemIndex].Key
	id := identifyPrefix(key)
	for position = len(runs) - 1; position >= max(0, len(runs)-2); position-- {
		if runs[position].hasPrefix(id, items, itemIndex) {
			return runs, position
		}
	}
	position, runs = len(runs), runs[:len(runs)+1]
	run := &runs[position]
	if run.id, run.itemIndex, run.wordEnd = id, itemIndex, 0; id.length >= 8 && id.length <= maxShortPrefixBytes {
		run.wordEnd, run.lastWord = id.length, binary.LittleEndian.Uint64(key[id.length-8:])
	}
	return runs, position
}

func (r *keyRun) hasPrefix(id prefixID, items []lookup.Item, itemIndex int) bool {
	return r.id == id && (id.length <= maxShortPrefixBytes ||
		string(items[itemIndex].Key[:id.length]) == string(items[r.itemIndex].Key[:id.length]))
}

// GetEntry is entrytable.Table.Get for the located item at itemIndex, and reports whether it has an entry of
// generation. needsStamp prefers an entry of the table, which can be later than the stream, to a complete partition.
func (l *Locator) GetEntry(
	itemIndex int, key []byte, generation uint32, needsStamp bool,
	entry *entrytable.Entry, copyValue func([]byte) []byte,
) bool {
	located := &l.keys[itemIndex]
	if located.rows == nil {
		return l.table.GetAt(l.cursors[located.position], key, entry, copyValue) && entry.Generation == generation
	}
	return needsStamp && l.table.Get(located.hash, key, entry, copyValue) && entry.Generation == generation ||
		located.rows.Get(located.hash, located.position, key, entry, &l.value, copyValue) && entry.Generation == generation
}
