package storage

import (
	"math/bits"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	// keyFilterDivisor gives the filter its share of the row cache's memory.
	keyFilterDivisor = 32
	// With maxKeysPerWord, about a third of the absent keys pass the filter. A larger store is not scanned to its end.
	maxKeysPerWord = 24
	// maxScannedBytesPerWord bounds the scan of a store with large rows.
	maxScannedBytesPerWord = 4 << 10
	wordBytes              = 8
)

// keyFilter is a Bloom filter of every key that has had a value since the store was opened. It answers
// most reads of absent keys, which cost the most in the tables (journal/storage-reads.md). Each key sets
// four bits of one word. It is safe for concurrent use.
type keyFilter struct {
	words []atomic.Uint64
	// isComplete is set once the rows from before the opening have been added.
	isComplete atomic.Bool
}

func (f *keyFilter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	wordIndex, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[wordIndex], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// addKeys takes up to entrytable.PrefetchCount hashes, whose cache misses overlap.
func (f *keyFilter) addKeys(hashes ...uint64) {
	var missingBits [entrytable.PrefetchCount]uint64
	for i, hash := range hashes {
		word, mask := f.locateBits(hash)
		missingBits[i] = mask &^ word.Load()
	}
	for i, hash := range hashes {
		word, _ := f.locateBits(hash)
		if missingBits[i] != 0 {
			word.Or(missingBits[i])
		}
	}
}

func (f *keyFilter) excludesKey(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return f.isComplete.Load() && word.Load()&mask != mask
}

// startKeyScan completes the key filter in the background. Call it before the first segment is applied.
func (g *generation) startKeyScan() error {
	rows, err := g.openCursor(firstKey, nil, selectEveryChange)
	if err != nil {
		return err
	}
	filter := &g.rowCache.keys
	g.runInBackground(func() error {
		remainingKeyCount, remainingBytes := len(filter.words)*maxKeysPerWord, len(filter.words)*maxScannedBytesPerWord
		isComplete := true
		err := rows.visitAllRows(func(key, value []byte, _ freshness.CommitIndex) bool {
			filter.addKeys(entrytable.ComputeHash(key))
			remainingKeyCount, remainingBytes = remainingKeyCount-1, remainingBytes-len(key)-len(value)
			isComplete = remainingKeyCount >= 0 && remainingBytes >= 0 && !g.isEnding()
			return isComplete
		})
		filter.isComplete.Store(isComplete && err == nil)
		return err
	}, nil)
	return nil
}
