package storage

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const (
	// An iterator seeks in every level, and Get only down to the first that has the key. So an iterator costs less only
	// for keys that share blocks: minIteratorKeys with one hash tag, that load at most maxBlockBytesPerKey each.
	minIteratorKeys     = 32
	maxBlockBytesPerKey = 3 << 10
	// A key that takes diskReadDuration has waited for the disk. Once minDiskReadCount keys and a quarter of all so far
	// have, the others are divided among up to maxPartCount goroutines.
	diskReadDuration = 80 * time.Microsecond
	minDiskReadCount = 2
	maxPartCount     = 16
	// maxExtraReaders bounds those goroutines in a process, each of which can block a thread.
	maxExtraReaders = 128
)

var extraReaders = semaphore.NewWeighted(maxExtraReaders)

// rowLookup is a key of a read, with its row once isResolved.
type rowLookup struct {
	key        []byte
	hash       uint64
	value      []byte
	version    freshness.CommitIndex
	isResolved bool
	// isCached says that the row need not be added to the row cache.
	isCached bool
}

// tableRead looks up keys that no memtable has, in key order, so that adjacent ones share their open tables and blocks.
// It leaves the remaining keys unresolved once it holds maxBytes.
type tableRead struct {
	tables   pebble.Reader
	values   []byte
	maxBytes int
	// iterator is nil while each key takes a Get.
	iterator *pebble.Iterator
	isSparse bool
}

func (r *tableRead) resolveLookups(lookups []*rowLookup) error {
	slices.SortFunc(lookups, func(a, b *rowLookup) int { return bytes.Compare(a.key, b.key) })
	remaining, err := r.readSorted(lookups, true)
	if err != nil || len(remaining) == 0 {
		return err
	}
	partCount := min(len(remaining), maxPartCount)
	errs, maxBytes := make([]error, partCount), (r.maxBytes-len(r.values))/partCount
	var readers sync.WaitGroup
	for i := range partCount {
		readPart := func() {
			part := tableRead{tables: r.tables, maxBytes: maxBytes}
			_, errs[i] = part.readSorted(remaining[len(remaining)*i/partCount:len(remaining)*(i+1)/partCount], false)
		}
		if !extraReaders.TryAcquire(1) {
			readPart()
			continue
		}
		readers.Go(func() {
			defer extraReaders.Release(1)
			readPart()
		})
	}
	readers.Wait()
	return errors.Join(errs...)
}

// readSorted with stopsAtDisk returns the lookups that remain when it finds itself waiting for the disk.
func (r *tableRead) readSorted(lookups []*rowLookup, stopsAtDisk bool) (remaining []*rowLookup, err error) {
	defer func() { err = errors.Join(err, r.closeIterator()) }()
	diskReadCount, previousAt := 0, time.Now()
	for i, next := range lookups {
		if len(r.values) >= r.maxBytes {
			break
		}
		if stopsAtDisk && diskReadCount >= max(minDiskReadCount, i/4) {
			return lookups[i:], nil
		}
		if i%minIteratorKeys == 0 {
			if err := r.updateIterator(lookups[i:]); err != nil {
				return nil, err
			}
		}
		start := len(r.values)
		if r.iterator == nil {
			r.values, next.version, err = appendStoredValue(r.tables, r.values, next.key)
		} else {
			r.values, next.version, err = appendSoughtValue(r.iterator, r.values, next.key)
		}
		if err != nil {
			return nil, err
		}
		next.value, next.isResolved = r.values[start:], true
		now := time.Now()
		if now.Sub(previousAt) >= diskReadDuration {
			diskReadCount++
		}
		previousAt = now
	}
	return nil, nil
}

// updateIterator opens or closes the iterator for the next minIteratorKeys of lookups.
func (r *tableRead) updateIterator(lookups []*rowLookup) (err error) {
	if r.iterator != nil {
		statistics := r.iterator.Stats().InternalStats
		r.iterator.ResetStats()
		readBytes := statistics.BlockBytes - statistics.BlockBytesInCache
		if r.isSparse = readBytes > minIteratorKeys*maxBlockBytesPerKey; r.isSparse {
			return r.closeIterator()
		}
	} else if !r.isSparse && len(lookups) >= minIteratorKeys &&
		bytes.Equal(keyspace.GetHashTag(lookups[0].key), keyspace.GetHashTag(lookups[minIteratorKeys-1].key)) {
		r.iterator, err = r.tables.NewIter(nil)
	}
	return err
}

func (r *tableRead) closeIterator() (err error) {
	if r.iterator != nil {
		err, r.iterator = r.iterator.Close(), nil
	}
	return err
}

// appendSoughtValue is appendStoredValue with an iterator. A prefix is a whole key, so the seek uses the filters.
func appendSoughtValue(iterator *pebble.Iterator, output, key []byte) ([]byte, freshness.CommitIndex, error) {
	if !iterator.SeekPrefixGE(key) {
		return output, 0, iterator.Error()
	}
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return output, 0, err
	}
	value, version, err := decodeRow(stored)
	return append(output, value...), version, err
}
