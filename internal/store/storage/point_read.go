package storage

import (
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// maxPooledValueBytes keeps one large value from pinning its size in memory.
const maxPooledValueBytes = 1 << 20

// rowBuffer is the scratch memory of one read.
type rowBuffer struct {
	value  []byte
	hashes [entrytable.PrefetchCount]uint64
}

var rowBufferPool = sync.Pool{New: func() any { return &rowBuffer{} }}

func (b *rowBuffer) release() {
	if cap(b.value) <= maxPooledValueBytes {
		rowBufferPool.Put(b)
	}
}

// prefetchKey returns the hash of keys[keyIndex]. Calls in key order overlap the memory accesses of lookups.
func (b *rowBuffer) prefetchKey(cache *rowCache, keys [][]byte, keyIndex int) uint64 {
	if keyIndex%len(b.hashes) == 0 {
		hashes := b.hashes[:min(len(b.hashes), len(keys)-keyIndex)]
		for i := range hashes {
			hashes[i] = entrytable.ComputeHash(keys[keyIndex+i])
		}
		cache.table.Prefetch(hashes)
	}
	return b.hashes[keyIndex%len(b.hashes)]
}

// ReadCachedRows implements serving.CachedDataset.
func (s *Store) ReadCachedRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) freshness.CommitIndex {
	g, err := s.acquireGeneration()
	if err != nil {
		return 0
	}
	defer g.release()
	buffer := rowBufferPool.Get().(*rowBuffer)
	defer buffer.release()
	state, position := g.acquireState()
	defer state.release()
	for i, key := range keys {
		hash := buffer.prefetchKey(g.rowCache, keys, i)
		if key == nil {
			continue
		}
		var version freshness.CommitIndex
		var isCached bool
		buffer.value, version, isCached = g.rowCache.appendValueAt(buffer.value[:0], hash, key, position)
		value := buffer.value
		if !isCached {
			value, version, isCached = state.findRecentValue(key, position)
		}
		if isCached && !isReserved(key) {
			visit(i, value, version)
		}
	}
	return position
}

// Get returns a copy of the value of key with its version, which is zero if key is absent.
func (s *Store) Get(key []byte) (value []byte, version freshness.CommitIndex, err error) {
	_, err = s.ReadRows([][]byte{key}, func(_ int, storedValue []byte, storedVersion freshness.CommitIndex) {
		value, version = slices.Clone(storedValue), storedVersion
	})
	return value, version, err
}

// GetVersion returns the version of key, or zero if it is absent.
func (s *Store) GetVersion(key []byte) (version freshness.CommitIndex, err error) {
	_, err = s.ReadRows([][]byte{key}, func(_ int, _ []byte, storedVersion freshness.CommitIndex) { version = storedVersion })
	return version, err
}

// ReadRows implements serving.Dataset. After an error, the rows that were visited must not be used.
func (s *Store) ReadRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) (freshness.CommitIndex, error) {
	g, err := s.acquireGeneration()
	if err != nil {
		return 0, err
	}
	defer g.release()
	buffer := rowBufferPool.Get().(*rowBuffer)
	defer buffer.release()
	state, position := g.acquireState()
	defer state.release()
	for i, key := range keys {
		hash := buffer.prefetchKey(g.rowCache, keys, i)
		if key == nil {
			continue
		}
		var version freshness.CommitIndex
		var isCached bool
		if buffer.value, version, isCached = g.rowCache.appendValueAt(buffer.value[:0], hash, key, position); !isCached {
			if buffer.value, version, err = state.appendValue(buffer.value[:0], key, position); err != nil {
				return 0, s.failure.record(err)
			}
			g.rowCache.fill(hash, key, buffer.value, version, position)
		}
		if version != 0 && !isReserved(key) {
			visit(i, buffer.value, version)
		}
	}
	return position, s.failure.getCause()
}
