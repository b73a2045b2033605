package storage

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
)

const (
	rowShardCount = 32
	// stripeCount makes it unlikely that a read shares a stripe with a segment that is being applied.
	stripeCount   = 1 << 14
	maxChunkBytes = 64 << 10
	// minChunkCount per shard keeps one eviction small, and minEntriesPerChunk bounds a cached row.
	minChunkCount      = 4
	minEntriesPerChunk = 4
	// An entry is a version, the lengths of key and value, the key and the value.
	entryKeyLengthOffset   = 8
	entryValueLengthOffset = 10
	entryHeaderBytes       = 12
)

// rowCache holds recently read rows and absences in pointer-free memory, which it allocates on demand.
// It also tells which keys may have changed since an index, which lets a read of many keys prove that
// it saw one state. journal/storage-reads.md has the measurements.
//
// The writer calls applyChange before the change reaches Pebble or the position. So for a position
// that was loaded before a lookup, in the cache or in Pebble, the result is the state at that position
// unless mayHaveChanged is true afterwards.
type rowCache struct {
	// changedAt holds, for each stripe of key hashes, the index of its latest change.
	changedAt [stripeCount]atomic.Uint64
	shards    [rowShardCount]rowShard
}

// rowShard is a ring of chunks. A full ring evicts its oldest chunk.
type rowShard struct {
	mutex sync.Mutex
	// offsets maps a key hash to its entry. An offset counts bytes from the first chunk ever.
	offsets                map[uint64]int
	chunks                 [][]byte
	chunkBytes, chunkCount int
	newestChunkNumber      int
}

type rowEntry []byte

func (e rowEntry) getVersion() freshness.CommitIndex {
	return freshness.CommitIndex(binary.LittleEndian.Uint64(e))
}

func (e rowEntry) split() (key, value []byte) {
	keyEnd := entryHeaderBytes + int(binary.LittleEndian.Uint16(e[entryKeyLengthOffset:]))
	return e[entryHeaderBytes:keyEnd], e[keyEnd : keyEnd+int(binary.LittleEndian.Uint16(e[entryValueLengthOffset:]))]
}

func newRowCache(maxBytes int64) *rowCache {
	c := &rowCache{}
	shardBytes := int(maxBytes / rowShardCount)
	chunkBytes := max(1, min(maxChunkBytes, shardBytes/minChunkCount))
	for i := range c.shards {
		c.shards[i].chunkBytes, c.shards[i].chunkCount = chunkBytes, max(minChunkCount, shardBytes/chunkBytes)
		c.shards[i].offsets, c.shards[i].newestChunkNumber = map[uint64]int{}, -1
	}
	return c
}

func (c *rowCache) lockShard(hash uint64) *rowShard {
	shard := &c.shards[hash/stripeCount%rowShardCount]
	shard.mutex.Lock()
	return shard
}

func (c *rowCache) mayHaveChanged(hash uint64, position freshness.CommitIndex) bool {
	return c.changedAt[hash%stripeCount].Load() > uint64(position)
}

// appendValue appends the cached value of key to output. An absent key has version zero.
func (c *rowCache) appendValue(output []byte, hash uint64, key []byte) (_ []byte, version freshness.CommitIndex, isCached bool) {
	shard := c.lockShard(hash)
	defer shard.mutex.Unlock()
	entry, offset := shard.findEntry(hash, key)
	if entry == nil {
		return output, 0, false
	}
	_, value := entry.split()
	start := len(output)
	output, version = append(output, value...), entry.getVersion()
	// A row that is read in the oldest quarter of the ring moves to the front, which approximates LRU.
	if shard.newestChunkNumber-offset/shard.chunkBytes >= shard.chunkCount*3/4 {
		shard.addEntry(hash, key, output[start:], version)
	}
	return output, version, true
}

// fill caches a row that was read from Pebble after position was loaded, unless a change raced with it.
func (c *rowCache) fill(hash uint64, key, value []byte, version, position freshness.CommitIndex) {
	shard := c.lockShard(hash)
	defer shard.mutex.Unlock()
	if !c.mayHaveChanged(hash, position) {
		shard.addEntry(hash, key, value, version)
	}
}

// applyChange updates the key if it is cached. Other keys are not admitted, so a bulk feed evicts nothing.
func (c *rowCache) applyChange(next *change.Change) {
	hash, version, value := change.ComputeKeyHash(next.Key), next.Index, next.Value
	if next.Kind == change.KindDelete {
		version, value = 0, nil
	}
	c.changedAt[hash%stripeCount].Store(uint64(next.Index))
	shard := c.lockShard(hash)
	defer shard.mutex.Unlock()
	entry, _ := shard.findEntry(hash, next.Key)
	if entry == nil {
		return
	}
	if _, cachedValue := entry.split(); len(cachedValue) == len(value) {
		binary.LittleEndian.PutUint64(entry, uint64(version))
		copy(cachedValue, value)
	} else {
		shard.addEntry(hash, next.Key, value, version)
	}
}

func (s *rowShard) findEntry(hash uint64, key []byte) (entry rowEntry, offset int) {
	offset, isFound := s.offsets[hash]
	if !isFound {
		return nil, 0
	}
	entry = s.chunks[offset/s.chunkBytes%s.chunkCount][offset%s.chunkBytes:]
	if cachedKey, _ := entry.split(); !bytes.Equal(cachedKey, key) {
		return nil, 0
	}
	return entry, offset
}

// addEntry replaces the entry of hash, or only removes it if the row is too large to cache.
func (s *rowShard) addEntry(hash uint64, key, value []byte, version freshness.CommitIndex) {
	entryBytes := entryHeaderBytes + len(key) + len(value)
	if entryBytes > s.chunkBytes/minEntriesPerChunk {
		delete(s.offsets, hash)
		return
	}
	if len(s.chunks) == 0 || len(s.chunks[s.newestChunkNumber%s.chunkCount])+entryBytes > s.chunkBytes {
		s.startChunk()
	}
	chunk := &s.chunks[s.newestChunkNumber%s.chunkCount]
	s.offsets[hash] = s.newestChunkNumber*s.chunkBytes + len(*chunk)
	*chunk = binary.LittleEndian.AppendUint64(*chunk, uint64(version))
	*chunk = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(*chunk, uint16(len(key))), uint16(len(value)))
	*chunk = append(append(*chunk, key...), value...)
}

func (s *rowShard) startChunk() {
	if s.newestChunkNumber++; len(s.chunks) < s.chunkCount {
		s.chunks = append(s.chunks, make([]byte, 0, s.chunkBytes))
		return
	}
	chunk, evictedStart := &s.chunks[s.newestChunkNumber%s.chunkCount], (s.newestChunkNumber-s.chunkCount)*s.chunkBytes
	for start := 0; start < len(*chunk); {
		key, value := rowEntry((*chunk)[start:]).split()
		if hash := change.ComputeKeyHash(key); s.offsets[hash] == evictedStart+start {
			delete(s.offsets, hash)
		}
		start += entryHeaderBytes + len(key) + len(value)
	}
	*chunk = (*chunk)[:0]
}
