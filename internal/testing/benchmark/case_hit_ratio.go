package benchmark

import (
	"context"
	"fmt"
	"runtime"

	"github.com/maypok86/otter/v2"

	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

func init() {
	registerCase("hit-ratio", "Hit ratio of the cache's table against otter, in this process, with scans mixed in.", &hitRatioCase{})
}

const (
	// scanPeriod reads follow each scan, which reads scanLength keys that are not in the trace.
	scanPeriod, scanLength = 1_000_000, 250_000
	hitRatioValueBytes     = 100
)

type hitRatioCase struct {
	Keys        int     `default:"2000000" help:"Number of keys, without those of the scans."`
	CapacityMiB []int64 `name:"capacity-mib" default:"8,32,96" help:"Memory limits."`
}

// Run implements Case.
func (c *hitRatioCase) Run(ctx context.Context, h *Harness) error {
	if _, err := newDataset(c.Keys, hitRatioValueBytes, hitRatioValueBytes); err != nil {
		return err
	}
	zipf := newTrace("zipf", c.Keys)
	otterEntryBytes := measureOtterEntryBytes()
	h.printHeader(fmt.Sprintf("Percent of Zipf reads that hit; a fifth of all reads are scans; otter takes %d B an entry", otterEntryBytes),
		"popularity", "memory, MiB", "freshpath", "otter, equal memory", "otter, equal entry count", "target")
	for _, isDrifting := range []bool{false, true} {
		for _, mebibytes := range c.CapacityMiB {
			table, err := entrytable.New(mebibytes << 20)
			if err != nil {
				return err
			}
			actual := replayTrace(zipf, c.Keys, isDrifting, newTableReader(table))
			entryCount := table.GetStatistics().EntryCount
			table.Close()
			equalMemory := replayTrace(zipf, c.Keys, isDrifting, newOtterReader(newOtter(mebibytes<<20/otterEntryBytes)))
			equalCount := replayTrace(zipf, c.Keys, isDrifting, newOtterReader(newOtter(entryCount)))
			h.printRow(map[bool]string{false: "fixed", true: "drifting"}[isDrifting], fmt.Sprint(mebibytes), fmt.Sprintf("%.1f", actual),
				fmt.Sprintf("%.1f", equalMemory), fmt.Sprintf("%.1f", equalCount), formatVerdict("otter's at equal memory, less 1", actual >= equalMemory-1))
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return nil
}

// replayTrace returns the percentage of hits after the first quarter. readKey fills the key on a miss.
// With drift, another eighth of the keys is renamed after each scan.
func replayTrace(t trace, keyCount int, isDrifting bool, readKey func(key []byte) (isHit bool)) float64 {
	var key []byte
	hitCount, warmupCount, nextScanIndex := 0, len(t.keyIndexes)/4, uint32(keyCount)
	for i, keyIndex := range t.keyIndexes {
		if i%scanPeriod == 0 {
			for range scanLength {
				readKey(appendKey(key[:0], nextScanIndex))
				nextScanIndex++
			}
		}
		key = appendKey(key[:0], keyIndex)
		if isDrifting {
			key[0] += byte((i/scanPeriod + int(keyIndex%8)) / 8)
		}
		if readKey(key) && i >= warmupCount {
			hitCount++
		}
	}
	return 100 * float64(hitCount) / float64(len(t.keyIndexes)-warmupCount)
}

func newTableReader(table *entrytable.Table) func(key []byte) bool {
	return func(key []byte) bool {
		var entry entrytable.Entry
		hash := entrytable.ComputeHash(key)
		isHit := table.Get(hash, key, &entry, func([]byte) []byte { return nil })
		if !isHit {
			table.Put(hash, key, &entrytable.Entry{Value: padding[:hitRatioValueBytes], Found: true})
		}
		return isHit
	}
}

// newOtter runs maintenance in the caller, so that no read is dropped from the policy's buffers.
func newOtter(entryCount int64) *otter.Cache[string, []byte] {
	return otter.Must(&otter.Options[string, []byte]{MaximumSize: int(entryCount), Executor: func(task func()) { task() }})
}

func newOtterReader(cache *otter.Cache[string, []byte]) func(key []byte) bool {
	return func(key []byte) bool {
		_, isHit := cache.GetIfPresent(string(key))
		if !isHit {
			cache.Set(string(key), make([]byte, hitRatioValueBytes))
		}
		return isHit
	}
}

// measureOtterEntryBytes counts live heap only, without the garbage that the collector would allow.
func measureOtterEntryBytes() int64 {
	const entryCount = 200_000
	readLiveBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	before, cache := readLiveBytes(), newOtter(entryCount)
	for keyIndex := range uint32(entryCount) {
		newOtterReader(cache)(appendKey(nil, keyIndex))
	}
	defer runtime.KeepAlive(cache)
	return (readLiveBytes() - before) / entryCount
}
