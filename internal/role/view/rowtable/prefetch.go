package rowtable

import (
	"runtime"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const (
	cacheLineBytes = 64
	// newRowBytes is a typical size of a row.
	newRowBytes = 128
	// prefetchBatchLength is about the number of cache misses that a core can have outstanding.
	prefetchBatchLength = 32
)

// Prefetcher loads the rows of several keys into the processor's cache with overlapping misses. A
// later Get or Put of each would otherwise wait for two misses in turn. It counts as a read of the
// tables, and the zero value is ready for use.
type Prefetcher struct {
	targets [prefetchBatchLength]prefetchTarget
	count   int
}

type prefetchTarget struct {
	shard *shard
	tag   uint64
}

// AddKey schedules the row at key, and returns its Hash. It flushes when the batch is full.
func (p *Prefetcher) AddKey(table *Table, key []byte) Hash {
	hash := table.HashKey(key)
	s, tag := table.locateHash(hash)
	prefetch.Load(s)
	p.targets[p.count] = prefetchTarget{shard: s, tag: tag}
	if p.count++; p.count == len(p.targets) {
		p.Flush()
	}
	return hash
}

// Flush loads the scheduled rows.
func (p *Prefetcher) Flush() {
	targets := p.targets[:0]
	for _, target := range p.targets[:p.count] {
		if index := target.shard.index; len(index) > 0 {
			prefetch.Load(&index[target.tag&uint64(len(index)-1)])
			targets = append(targets, target)
		}
	}
	var rows [prefetchBatchLength][]byte
	rowCount := 0
	for _, target := range targets {
		index := target.shard.index
		mask := uint64(len(index) - 1)
		position, arena := target.tag&mask, target.shard.arena
		for index[position] != 0 && index[position]&tagMask != target.tag {
			position = (position + 1) & mask
		}
		// A new row will be at the end of the arena.
		row := arena[len(arena):min(len(arena)+newRowBytes, cap(arena))]
		if index[position] != 0 {
			rows[rowCount] = arena[getOffset(index[position]):]
			row = rows[rowCount][:min(cacheLineBytes, len(rows[rowCount]))]
			rowCount++
		}
		prefetch.LoadSlice(row)
	}
	for _, row := range rows[:rowCount] {
		if body, _ := codec.CutBytes(row); len(body) >= cacheLineBytes {
			prefetch.LoadSlice(body[cacheLineBytes-1:])
		}
	}
	p.count = 0
}

// prefetchArena reads the arena in address order, at the speed of the hardware prefetcher, before a
// pass that visits its rows in index order.
func (s *shard) prefetchArena() {
	var checksum byte
	for offset := 0; offset < len(s.arena); offset += cacheLineBytes {
		checksum += s.arena[offset]
	}
	runtime.KeepAlive(checksum)
}
