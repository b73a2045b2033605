package storage

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const (
	// A chunk is adjacent changes of one table. It is full at either limit.
	maxChunkLength = 8192
	maxChunkBytes  = 1 << 20
	// A chunk is dense if the stored rows within its range take at most denseFactor times its own size.
	denseFactor = 8
	// maxDenseRangeCount bounds the additional files of a flush, each of which takes a sync.
	maxDenseRangeCount = 8
)

// writeChunks gives dense ranges, such as those of a sorted feed, tables of their own. Pebble places those below
// level 0, or compacts them with few others. One table with the position key would overlap every row before the feed's
// (journal/sorted-loads.md). estimateBytes returns the size of the stored rows from start through end.
func writeChunks(
	writer *tableWriter, changes *sortedChanges, estimateBytes func(start, end []byte) (uint64, error),
) error {
	var chunk []change.Change
	// denseEnd is the last key of the open table if that is dense, and otherwise nil.
	var denseEnd []byte
	for denseRangeCount := 0; changes.peekKey() != nil; {
		var byteCount int
		chunk, byteCount = popChunk(chunk[:0], changes)
		start, end, isDense := denseEnd, chunk[len(chunk)-1].Key, false
		if start == nil && denseRangeCount < maxDenseRangeCount && isChunkFull(len(chunk), byteCount) {
			start = chunk[0].Key
		}
		if start != nil {
			storedBytes, err := estimateBytes(start, end)
			if err != nil {
				return err
			}
			isDense = storedBytes <= denseFactor*uint64(byteCount)
		}
		if isDense != (denseEnd != nil) {
			if err := writer.finishTable(); err != nil {
				return err
			}
		}
		if isDense && denseEnd == nil {
			denseRangeCount++
		}
		if denseEnd = nil; isDense {
			denseEnd = end
		}
		for i := range chunk {
			prefetch.LoadSlice(chunk[min(i+prefetchDistance, len(chunk)-1)].Value)
			if err := writer.writeChange(&chunk[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func isChunkFull(length, byteCount int) bool {
	return length >= maxChunkLength || byteCount >= maxChunkBytes
}

// popChunk requires a remaining change.
func popChunk(chunk []change.Change, changes *sortedChanges) (_ []change.Change, byteCount int) {
	key := changes.peekKey()
	prefix := key[:len(keyspace.GetTable(key))+1]
	for ; bytes.HasPrefix(key, prefix) && !isChunkFull(len(chunk), byteCount); key = changes.peekKey() {
		chunk = append(chunk, changes.popChange())
		byteCount += len(key) + len(chunk[len(chunk)-1].Value)
	}
	return chunk, byteCount
}
