// Package rowtable is an in-memory hash table of versioned rows for view state.
//
// Rows live in byte arrays that hold no pointers, so the garbage collector does not scan them, and a
// lookup costs two cache misses at any size. A write reuses its row's memory unless a clone can read it.
// The table is split into shards that grow and compact separately, so no write moves more than a small part of it.
// TestTableMatchesMap checks it, and its clones, against a map.
package rowtable

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	shardCount = 256
	// An index entry is a row's offset plus one in its high bits and tagBitCount hash bits in its low
	// bits, or zero. The tag gives the entry's home position, so moving an entry never reads its row.
	tagBitCount = 28
	tagMask     = 1<<tagBitCount - 1

	minIndexLength = 8
	minSpareBytes  = 1 << 10
	// A row that outgrows its capacity gets an eighth of its size, and minGrowthBytes, to spare.
	minGrowthBytes = 4
	// maxUnusedBytes is how much of its capacity a row may leave unused, or else as much as it uses.
	maxUnusedBytes = 256
)

// Row is a stored row. Version is zero for an absent one. Key and Value must not be modified, and
// Value is valid until the next Put of that key.
type Row struct {
	Key, Value []byte
	Version    freshness.CommitIndex
}

// Table maps keys to rows. Reads may run concurrently with each other, but not with any other call.
type Table struct {
	seed   uint64
	shards [shardCount]shard
	// encoded is the scratch memory of Put.
	encoded []byte
}

type shard struct {
	// index uses linear probing. Its length is zero or a power of two.
	index []uint64
	// arena holds each row as a length-prefixed string of its key, version, value and unused bytes.
	arena []byte
	// sharedBytes is the length of the part of arena that a clone can read.
	sharedBytes int
	rowCount    int
	liveBytes   int
	// isIndexShared says that a clone reads index, so it must be copied before a write.
	isIndexShared bool
}

// New returns an empty Table. A random seed keeps the order of one table from clustering in another.
func New(seed uint64) *Table { return &Table{seed: seed} }

func (t *Table) locateKey(key []byte) (s *shard, tag uint64) {
	hash := xxh3.HashSeed(key, t.seed)
	return &t.shards[hash>>tagBitCount%shardCount], hash & tagMask
}

// Get returns the row at key.
func (t *Table) Get(key []byte) Row {
	s, tag := t.locateKey(key)
	if position, byteCount := s.findRow(key, tag); byteCount > 0 {
		return s.decodeRow(s.index[position])
	}
	return Row{}
}

// Put stores a copy of row, whose Version must not be zero, and returns the copy of its value.
func (t *Table) Put(row Row) []byte {
	s, tag := t.locateKey(row.Key)
	t.encoded = codec.AppendUint(codec.AppendUint(codec.AppendBytes(t.encoded[:0], row.Key), row.Version), len(row.Value))
	usedBytes := len(t.encoded) + len(row.Value)
	body := s.allocateBody(row.Key, tag, usedBytes)
	value := body[copy(body, t.encoded):usedBytes:usedBytes]
	copy(value, row.Value)
	return value
}

// allocateBody returns at least usedBytes of memory for the row at key: that which it has, or else new.
func (s *shard) allocateBody(key []byte, tag uint64, usedBytes int) []byte {
	position, previousBytes := s.findRow(key, tag)
	capacity := usedBytes
	if previousBytes > 0 {
		body, _ := s.getBody(s.index[position])
		if len(body) < usedBytes {
			capacity += usedBytes/8 + minGrowthBytes
		} else if getOffset(s.index[position]) >= s.sharedBytes && len(body)-usedBytes <= max(maxUnusedBytes, usedBytes) {
			return body
		}
	}
	s.reserveSpace(binary.MaxVarintLen32+capacity, tag)
	position, _ = s.findRow(key, tag)
	if previousBytes == 0 {
		s.rowCount++
	}
	offset := len(s.arena)
	s.arena = codec.AppendUint(s.arena, capacity)
	s.arena = s.arena[:len(s.arena)+capacity]
	s.index[position] = uint64(offset+1)<<tagBitCount | tag
	s.liveBytes += len(s.arena) - offset - previousBytes
	return s.arena[len(s.arena)-capacity:]
}

// Delete removes the row at key, if there is one.
func (t *Table) Delete(key []byte) {
	s, tag := t.locateKey(key)
	vacant, byteCount := s.findRow(key, tag)
	if byteCount == 0 {
		return
	}
	s.unshareIndex()
	s.rowCount--
	s.liveBytes -= byteCount
	// Each following entry moves into the vacancy unless that lies before its home position.
	mask := uint64(len(s.index) - 1)
	for position := (vacant + 1) & mask; s.index[position] != 0; position = (position + 1) & mask {
		if (position-s.index[position])&mask >= (position-vacant)&mask {
			s.index[vacant], vacant = s.index[position], position
		}
	}
	s.index[vacant] = 0
	if cap(s.arena) > 4*(s.liveBytes+minSpareBytes) {
		s.compactArena(s.liveBytes + s.liveBytes/2)
	}
}

// Clone returns a read-only copy in constant time. It may be read while t is written.
func (t *Table) Clone() *Table {
	for i := range t.shards {
		t.shards[i].isIndexShared, t.shards[i].sharedBytes = true, len(t.shards[i].arena)
	}
	clone := *t
	return &clone
}

// All yields the rows in no particular order.
func (t *Table) All() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for i := range t.shards {
			t.shards[i].prefetchArena()
			for _, entry := range t.shards[i].index {
				if entry == 0 {
					continue
				}
				if !yield(t.shards[i].decodeRow(entry)) {
					return
				}
			}
		}
	}
}

// GetSize returns the number of rows and their encoded size.
func (t *Table) GetSize() (rowCount, byteCount int) {
	for i := range t.shards {
		rowCount += t.shards[i].rowCount
		byteCount += t.shards[i].liveBytes
	}
	return rowCount, byteCount
}

// GetMemoryBytes returns the size of the table's arrays.
func (t *Table) GetMemoryBytes() (byteCount int) {
	for i := range t.shards {
		byteCount += cap(t.shards[i].arena) + 8*len(t.shards[i].index)
	}
	return byteCount
}

// findRow returns the index position of key with its row's size, or else a vacant position and zero.
func (s *shard) findRow(key []byte, tag uint64) (position uint64, byteCount int) {
	if len(s.index) == 0 {
		return 0, 0
	}
	mask := uint64(len(s.index) - 1)
	for position = tag & mask; s.index[position] != 0; position = (position + 1) & mask {
		if s.index[position]&tagMask != tag {
			continue
		}
		body, byteCount := s.getBody(s.index[position])
		if storedKey, _ := codec.CutBytes(body); bytes.Equal(storedKey, key) {
			return position, byteCount
		}
	}
	return position, 0
}

func getOffset(entry uint64) int { return int(entry>>tagBitCount) - 1 }

// getBody also returns the size of the body with its length prefix.
func (s *shard) getBody(entry uint64) (body []byte, byteCount int) {
	encoded := s.arena[getOffset(entry):]
	body, rest := codec.CutBytes(encoded)
	return body, len(encoded) - len(rest)
}

func (s *shard) decodeRow(entry uint64) Row {
	_, rest := codec.CutUint(s.arena[getOffset(entry):])
	key, rest := codec.CutBytes(rest)
	version, rest := codec.CutUint(rest)
	value, _ := codec.CutBytes(rest)
	return Row{Key: key, Value: value, Version: freshness.CommitIndex(version)}
}

func (s *shard) unshareIndex() {
	if s.isIndexShared {
		s.index, s.isIndexShared = slices.Clone(s.index), false
	}
}

// reserveSpace makes room for one more row of byteCount bytes. The spare capacity is 25% to 75% of
// the live bytes, depending on jitter, so that the shards do not all compact at the same time.
func (s *shard) reserveSpace(byteCount int, jitter uint64) {
	s.unshareIndex()
	if 4*(s.rowCount+1) > 3*len(s.index) {
		s.growIndex()
	}
	if byteCount > cap(s.arena)-len(s.arena) {
		s.compactArena(s.liveBytes + byteCount + max(minSpareBytes, s.liveBytes/64*int(16+jitter%32)))
	}
}

func (s *shard) growIndex() {
	index := make([]uint64, max(minIndexLength, 2*len(s.index)))
	mask := uint64(len(index) - 1)
	for _, entry := range s.index {
		if entry == 0 {
			continue
		}
		position := entry & mask
		for index[position] != 0 {
			position = (position + 1) & mask
		}
		index[position] = entry
	}
	s.index = index
}

// compactArena moves the live rows to a new array. Clones and returned rows keep the previous one.
func (s *shard) compactArena(capacity int) {
	arena := make([]byte, 0, capacity)
	s.sharedBytes = 0
	if s.liveBytes == len(s.arena) {
		s.arena = append(arena, s.arena...)
		return
	}
	s.prefetchArena()
	for position, entry := range s.index {
		if entry == 0 {
			continue
		}
		_, byteCount := s.getBody(entry)
		s.index[position] = uint64(len(arena)+1)<<tagBitCount | entry&tagMask
		arena = append(arena, s.arena[getOffset(entry):][:byteCount]...)
	}
	s.arena = arena
}
