package client

import (
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// prefetchCount lookups overlap their cache misses.
const prefetchCount = 32

// beginRead reports whether r has rows under the definition that routes have. If so, it holds the stream's read lock.
func (r *replica) beginRead(routes *RouteTable) (table *discovery.Table, isLocked bool) {
	if r == nil {
		return nil, false
	}
	r.stream.mutex.RLock()
	table = routes.FindTable(ViewBytes(r.table.Name))
	// The stream skips the changes of a dropped replica, and a reader can have found it before that.
	if r.rows == nil || isDropped(r) || table == nil || table.DefinitionID != r.table.DefinitionID {
		r.stream.mutex.RUnlock()
		return nil, false
	}
	return table, true
}

// ReadKeys passes the rows of the first keys that one replica has to visit, and returns their count, which can be
// zero. Their values are appended to storage. watermark gets their validity interval and their age.
func (r *Replicas) ReadKeys(
	routes *RouteTable, keys []string, storage *[]byte, watermark *lookup.Answer,
	visit func(keyIndex int, value []byte, version uint64),
) (keyCount int, _ *discovery.Table) {
	source := r.findReplica(keys[0])
	if source == nil || source.isOrdered {
		return 0, nil
	}
	for keyCount < len(keys) && len(keys[keyCount]) <= keyspace.MaxKeyBytes &&
		strings.HasPrefix(keys[keyCount], source.storedPrefix) {
		keyCount++
	}
	table, isLocked := source.beginRead(routes)
	if !isLocked {
		return 0, nil
	}
	defer source.stream.mutex.RUnlock()
	rows, values := source.rows, *storage
	values = slices.Grow(values, keyCount*rows.GetMeanRecordBytes())
	var hashes [prefetchCount]uint64
	var positions, addresses [prefetchCount]int
	var entry entrytable.Entry
	for start := 0; start < keyCount; start += prefetchCount {
		chunk := keys[start:min(keyCount, start+prefetchCount)]
		for i, key := range chunk {
			hashes[i] = change.ComputeKeyHash(ViewBytes(key))
			addresses[i] = rows.GetSlotAddress(hashes[i])
		}
		prefetch.LoadLines(nil, addresses[:len(chunk)], 8)
		for i := range chunk {
			positions[i], addresses[i] = rows.LocateRecord(hashes[i])
		}
		prefetch.LoadLines(nil, addresses[:len(chunk)], min(64, rows.GetMeanRecordBytes()/3+1))
		for i, key := range chunk {
			if rows.PeekAt(hashes[i], positions[i], ViewBytes(key), &entry); !entry.Found {
				// Only a cache can tell whether an unusual key is absent or invalid.
				if table.ValidKeys != nil && !table.ValidKeys.MatchString(key) {
					return 0, nil
				}
				visit(start+i, nil, 0)
				continue
			}
			values = append(values, entry.Value...)
			visit(start+i, slices.Clip(values[len(values)-len(entry.Value):]), uint64(entry.ValidFrom))
		}
	}
	*storage, *watermark = values, source.stream.watermark
	return keyCount, table
}

// ReadPage sets answer to the page of selected under storedPrefix, and returns nil unless a replica has it.
func (r *Replicas) ReadPage(
	routes *RouteTable, storedPrefix string, selected *lookup.Range, answer *lookup.Answer,
) *discovery.Table {
	source := r.findReplica(storedPrefix)
	table, isLocked := source.beginRead(routes)
	if !isLocked {
		return nil
	}
	defer source.stream.mutex.RUnlock()
	var page lookup.PageBuilder
	_, isCopied := source.rows.CopyPage(ViewBytes(storedPrefix[len(source.storedPrefix):]), selected, &page)
	// A cache rejects the range of a computed view, and a prefix that no row can have.
	mayBeInvalid := table.ValidKeys != nil && page.RowCount == 0 && storedPrefix != source.storedPrefix
	if !isCopied || mayBeInvalid || table.Definition != "" && !table.IsOrdered {
		return nil
	}
	*answer = source.stream.watermark
	answer.Found, answer.Value = true, page.GetPage()
	return table
}
