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
	// These are the sums over the shards.
	memoryBytes, rowCount, liveBytes int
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

// Hash is that of a key in one Table and its clones.
type Hash uint64

// HashKey returns the Hash of key.
func (t *Table) HashKey(key []byte) Hash { return Hash(xxh3.HashSeed(key, t.seed)) }

func (t *Table) locateHash(hash Hash) (s *shard, tag uint64) {
	return &t.shards[hash>>tagBitCount%shardCount], uint64(hash & tagMask)
}

// Cursor is the result of one lookup, which a write of that key reuses. It is valid until the next write to its Table.
type Cursor struct {
	Row
	table *Table
	hash  Hash
	// position is that of the row in the index, or a vacant one. byteCount is its size in the arena, or zero.
	position  uint64
	byteCount int
	// content is the row's memory after its key.
	content []byte
}

// Seek sets c to the row at key, which has hash. c.Key is key, even if the row is absent.
func (t *Table) Seek(c *Cursor, key []byte, hash Hash) {
	s, tag := t.locateHash(hash)
	c.table, c.hash, c.Key = t, hash, key
	if c.position, c.content, c.byteCount = s.findRow(key, tag); c.byteCount == 0 {
		c.Value, c.Version = nil, 0
	} else {
		c.Value, c.Version = decodeContent(c.content)
	}
}

// Get returns the row at key.
func (t *Table) Get(key []byte) Row {
	s, tag := t.locateHash(t.HashKey(key))
	if position, _, byteCount := s.findRow(key, tag); byteCount > 0 {
		return s.decodeRow(s.index[position])
	}
	return Row{}
}

// Put stores a copy of value at c.Key, and returns it. version must not be zero, and value must not alias c.Value.
func (c *Cursor) Put(value []byte, version freshness.CommitIndex) []byte {
	s, tag := c.table.locateHash(c.hash)
	content, usedBytes := c.content, codec.CountUintBytes(version)+codec.CountUintBytes(len(value))+len(value)
	if len(content) < usedBytes || getOffset(s.index[c.position]) < s.sharedBytes ||
		len(content)-usedBytes > max(maxUnusedBytes, usedBytes) {
		previousMemoryBytes := s.getMemoryBytes()
		content = s.allocateContent(c, tag, usedBytes)
		c.table.memoryBytes += s.getMemoryBytes() - previousMemoryBytes
	}
	content = codec.AppendBytes(codec.AppendUint(content[:0], version), value)
	return content[usedBytes-len(value) : usedBytes : usedBytes]
}

// allocateContent moves the row of c to new memory, and returns at least usedBytes of that.
func (s *shard) allocateContent(c *Cursor, tag uint64, usedBytes int) []byte {
	contentBytes, position := usedBytes, c.position
	if c.byteCount > 0 && len(c.content) < usedBytes {
		contentBytes += (len(c.Key)+usedBytes)/8 + minGrowthBytes
	}
	capacity, indexLength := codec.CountUintBytes(len(c.Key))+len(c.Key)+contentBytes, len(s.index)
	if s.reserveSpace(binary.MaxVarintLen32+capacity, tag); len(s.index) != indexLength {
		position, _, _ = s.findRow(c.Key, tag)
	}
	if c.byteCount == 0 {
		s.rowCount++
		c.table.rowCount++
	}
	offset := len(s.arena)
	arena := codec.AppendBytes(codec.AppendUint(s.arena, capacity), c.Key)
	s.arena = arena[:len(arena)+contentBytes]
	s.index[position] = uint64(offset+1)<<tagBitCount | tag
	s.liveBytes += len(s.arena) - offset - c.byteCount
	c.table.liveBytes += len(s.arena) - offset - c.byteCount
	return s.arena[len(arena):]
}

// Delete removes the row at c.Key, if there is one.
func (c *Cursor) Delete() {
	if c.byteCount == 0 {
		return
	}
	s, _ := c.table.locateHash(c.hash)
	vacant := c.position
	s.unshareIndex()
	s.rowCount, s.liveBytes = s.rowCount-1, s.liveBytes-c.byteCount
	c.table.rowCount, c.table.liveBytes = c.table.rowCount-1, c.table.liveBytes-c.byteCount
	// Each following entry moves into the vacancy unless that lies before its home position.
	mask := uint64(len(s.index) - 1)
	for position := (vacant + 1) & mask; s.index[position] != 0; position = (position + 1) & mask {
		if (position-s.index[position])&mask >= (position-vacant)&mask {
			s.index[vacant], vacant = s.index[position], position
		}
	}
	s.index[vacant] = 0
	if cap(s.arena) > 4*(s.liveBytes+minSpareBytes) {
		c.table.memoryBytes -= s.getMemoryBytes()
		s.compactArena(s.liveBytes + s.liveBytes/2)
		c.table.memoryBytes += s.getMemoryBytes()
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
func (t *Table) GetSize() (rowCount, byteCount int) { return t.rowCount, t.liveBytes }

// GetMemoryBytes returns the size of the table's arrays.
func (t *Table) GetMemoryBytes() int { return t.memoryBytes }

func (s *shard) getMemoryBytes() int { return cap(s.arena) + 8*len(s.index) }

// findRow returns the index position of key with its row's content and size, or else only a vacant position.
func (s *shard) findRow(key []byte, tag uint64) (position uint64, content []byte, byteCount int) {
	if len(s.index) == 0 {
		return 0, nil, 0
	}
	mask := uint64(len(s.index) - 1)
	for position = tag & mask; s.index[position] != 0; position = (position + 1) & mask {
		if s.index[position]&tagMask != tag {
			continue
		}
		body, byteCount := s.getBody(s.index[position])
		if storedKey, content := codec.CutBytes(body); bytes.Equal(storedKey, key) {
			return position, content, byteCount
		}
	}
	return position, nil, 0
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
	value, version := decodeContent(rest)
	return Row{Key: key, Value: value, Version: version}
}

func decodeContent(content []byte) ([]byte, freshness.CommitIndex) {
	version, rest := codec.CutUint(content)
	value, _ := codec.CutBytes(rest)
	return value, freshness.CommitIndex(version)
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
