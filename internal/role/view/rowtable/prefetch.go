package rowtable

import (
	"runtime"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const (
	cacheLineBytes = 64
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

// AddKey schedules the row at key, and flushes when the batch is full.
func (p *Prefetcher) AddKey(table *Table, key []byte) {
	s, tag := table.locateKey(key)
	if len(s.index) == 0 {
		return
	}
	p.targets[p.count] = prefetchTarget{shard: s, tag: tag}
	if p.count++; p.count == len(p.targets) {
		p.Flush()
	}
}

// Flush loads the scheduled rows.
func (p *Prefetcher) Flush() {
	targets := p.targets[:p.count]
	for _, target := range targets {
		prefetch.Load(&target.shard.index[target.tag&uint64(len(target.shard.index)-1)])
	}
	var rows [prefetchBatchLength][]byte
	rowCount := 0
	for _, target := range targets {
		index := target.shard.index
		mask := uint64(len(index) - 1)
		for position := target.tag & mask; index[position] != 0; position = (position + 1) & mask {
			if index[position]&tagMask == target.tag {
				rows[rowCount] = target.shard.arena[getOffset(index[position]):]
				rowCount++
				break
			}
		}
	}
	for _, row := range rows[:rowCount] {
		prefetch.LoadSlice(row[:min(cacheLineBytes, len(row))])
	}
	for _, row := range rows[:rowCount] {
		body, _ := codec.CutBytes(row)
		prefetch.LoadSlice(body)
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
