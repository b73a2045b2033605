package storage

import (
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	// maxPooledValueBytes keeps one large value from pinning its size in memory.
	maxPooledValueBytes = 1 << 20
	// These bound what a read holds before its caller has seen, and can refuse, the size of the values.
	maxReadAheadKeys  = 1024
	maxReadAheadBytes = 512 << 10
)

// rowBuffer is the scratch memory of one read.
type rowBuffer struct {
	// lateValue holds a row that readAhead had no space for.
	value, lateValue []byte
	hashes           [entrytable.PrefetchCount]uint64
	lookups          []rowLookup
	misses           []*rowLookup
}

var rowBufferPool = sync.Pool{New: func() any { return &rowBuffer{} }}

func (b *rowBuffer) release() {
	clear(b.lookups)
	if b.lookups = b.lookups[:0]; cap(b.value)+cap(b.lateValue) <= maxPooledValueBytes {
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
	for start := 0; start < len(keys); start += len(buffer.lookups) {
		if err := buffer.readAhead(g.rowCache, state, position, keys[start:]); err != nil {
			return 0, s.failure.record(err)
		}
		for i := range buffer.lookups {
			next := &buffer.lookups[i]
			if keys[start+i] == nil {
				continue
			}
			if !next.isResolved {
				buffer.lateValue, next.version, err = appendStoredValue(state.tables, buffer.lateValue[:0], next.key)
				if err != nil {
					return 0, s.failure.record(err)
				}
				next.value = buffer.lateValue
			}
			if !next.isCached {
				g.rowCache.fill(next.hash, next.key, next.value, next.version, position)
			}
			if next.version != 0 && !isReserved(next.key) {
				visit(start+i, next.value, next.version)
			}
		}
	}
	return position, s.failure.getCause()
}

// readAhead sets b.lookups to the first of keys, and resolves them as far as maxReadAheadBytes goes. The rows that
// are not in memory can then be read in key order, although they are visited in the caller's.
func (b *rowBuffer) readAhead(cache *rowCache, state *readState, position freshness.CommitIndex, keys [][]byte) error {
	clear(b.lookups)
	keys = keys[:min(len(keys), maxReadAheadKeys)]
	b.value, b.lookups, b.misses = b.value[:0], slices.Grow(b.lookups[:0], len(keys)), b.misses[:0]
	for i := 0; i < len(keys) && len(b.value) < maxReadAheadBytes; i++ {
		b.lookups = append(b.lookups, rowLookup{key: keys[i], hash: b.prefetchKey(cache, keys, i)})
		next, start := &b.lookups[i], len(b.value)
		if next.key == nil {
			continue
		}
		b.value, next.version, next.isCached = cache.appendValueAt(b.value, next.hash, next.key, position)
		if next.isCached {
			next.value, next.isResolved = b.value[start:], true
			continue
		}
		if next.value, next.version, next.isResolved = state.findRecentValue(next.key, position); !next.isResolved {
			b.misses = append(b.misses, next)
		}
	}
	if len(b.misses) == 0 {
		return nil
	}
	read := tableRead{tables: state.tables, values: b.value, maxBytes: maxReadAheadBytes}
	err := read.resolveLookups(b.misses)
	b.value = read.values
	return err
}
