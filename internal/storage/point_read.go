package storage

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/entrytable"
	"github.com/betterfield/freshpath/internal/freshness"
)

// maxBufferedBytes is how many bytes of values ReadRows gathers. It streams the keys after those.
const maxBufferedBytes = 1 << 20

// rowBuffer holds the rows of one read until they are known to be of one index.
type rowBuffer struct {
	rows   []bufferedRow
	values []byte
	hashes [entrytable.PrefetchCount]uint64
}

type bufferedRow struct {
	hash                 uint64
	version              freshness.CommitIndex
	valueStart, valueEnd int
}

var rowBufferPool = sync.Pool{New: func() any { return &rowBuffer{} }}

func (b *rowBuffer) release() {
	if cap(b.values) <= 2*maxBufferedBytes {
		b.rows, b.values = b.rows[:0], b.values[:0]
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
	position := g.getPosition()
	for i, key := range keys {
		hash := buffer.prefetchKey(g.rowCache, keys, i)
		var version freshness.CommitIndex
		var isCached bool
		buffer.values, version, isCached = g.rowCache.appendValue(buffer.values[:0], hash, key)
		if isCached && !g.rowCache.mayHaveChanged(hash, position) && !isReserved(key) {
			visit(i, buffer.values, version)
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
//
// It looks the keys up one by one, which is faster than an iterator and can use the row cache. Only
// keys that changed meanwhile are read again, from an iterator, whose index then holds for all.
func (s *Store) ReadRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) (freshness.CommitIndex, error) {
	g, err := s.acquireGeneration()
	if err != nil {
		return 0, err
	}
	defer g.release()
	buffer := rowBufferPool.Get().(*rowBuffer)
	defer buffer.release()
	position := g.getPosition()
	for i := 0; i < len(keys) && len(buffer.values) < maxBufferedBytes; i++ {
		if err := g.bufferRow(buffer, keys[i], buffer.prefetchKey(g.rowCache, keys, i), position); err != nil {
			return 0, s.failure.record(err)
		}
	}
	mayHaveChanged := func(row bufferedRow) bool { return g.rowCache.mayHaveChanged(row.hash, position) }
	index := position
	var iterator *pebble.Iterator
	if len(buffer.rows) < len(keys) || slices.ContainsFunc(buffer.rows, mayHaveChanged) {
		if iterator, index, err = g.openIterator(); err != nil {
			return 0, s.failure.record(err)
		}
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		var value []byte
		var version freshness.CommitIndex
		if iterator != nil && (i >= len(buffer.rows) || mayHaveChanged(buffer.rows[i])) {
			value, version, err = seekRow(iterator, keys[i])
		} else {
			row := &buffer.rows[i]
			value, version = buffer.values[row.valueStart:row.valueEnd], row.version
		}
		if version != 0 && !isReserved(keys[i]) {
			visit(i, value, version)
		}
	}
	if iterator != nil {
		err = errors.Join(err, iterator.Close())
	}
	return index, s.failure.record(err)
}

// bufferRow adds the newest state of key to buffer. position was loaded before the call.
func (g *generation) bufferRow(buffer *rowBuffer, key []byte, hash uint64, position freshness.CommitIndex) (err error) {
	row := bufferedRow{hash: hash, valueStart: len(buffer.values)}
	var isCached bool
	if buffer.values, row.version, isCached = g.rowCache.appendValue(buffer.values, row.hash, key); !isCached {
		if buffer.values, row.version, err = g.appendStoredValue(buffer.values, key); err != nil {
			return err
		}
		g.rowCache.fill(row.hash, key, buffer.values[row.valueStart:], row.version, position)
	}
	row.valueEnd = len(buffer.values)
	buffer.rows = append(buffer.rows, row)
	return nil
}

func (g *generation) appendStoredValue(output, key []byte) (_ []byte, version freshness.CommitIndex, err error) {
	stored, closer, err := g.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return output, 0, nil
	} else if err != nil {
		return output, 0, err
	}
	value, version, err := decodeRow(stored)
	output = append(output, value...)
	return output, version, errors.Join(err, closer.Close())
}

// seekRow returns version zero if key is absent.
func seekRow(iterator *pebble.Iterator, key []byte) (value []byte, version freshness.CommitIndex, err error) {
	if !iterator.SeekPrefixGE(key) {
		return nil, 0, iterator.Error()
	}
	return decodeCurrentRow(iterator)
}
