package storage

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

var benchmarkRowCount = flag.Int("rows", 2_000_000, "distinct keys in the storage benchmarks")

const (
	// rowsPerSegment is one 2 ms frame of a stream of 130,000 rows per second.
	rowsPerSegment  = 260
	rowsPerShop     = 10_000
	keysPerRequest  = 10
	restoreRowCount = 2000
)

// appendBenchmarkKey appends a key whose order is that of keyIndex.
func appendBenchmarkKey(buffer []byte, keyIndex int) []byte {
	buffer = strconv.AppendInt(append(buffer, "price:{s"...), int64(100_000+keyIndex/rowsPerShop), 10)
	return strconv.AppendInt(append(buffer, "}:sku"...), int64(rowsPerShop+keyIndex%rowsPerShop), 10)
}

// benchmarkStore is a Store with default options on the real disk, with incompressible values.
type benchmarkStore struct {
	*Store
	b          *testing.B
	random     *rand.ChaCha8
	key, value []byte
}

func openBenchmarkStore(b *testing.B, valueBytes int) *benchmarkStore {
	store, err := Open(Options{FileSystem: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	s := &benchmarkStore{Store: store, b: b, random: rand.NewChaCha8([32]byte{}), value: make([]byte, valueBytes)}
	s.restoreRows(*benchmarkRowCount)
	return s
}

func (s *benchmarkStore) appendRow(rows change.Batch, index freshness.CommitIndex, keyIndex int) change.Batch {
	_, _ = s.random.Read(s.value)
	s.key = appendBenchmarkKey(s.key[:0], keyIndex)
	return rows.AppendSet(index, s.key, s.value)
}

func (s *benchmarkStore) restoreRows(rowCount int) {
	restore, err := s.BeginReset(1)
	require.NoError(s.b, err)
	var rows change.Batch
	for keyIndex := range rowCount {
		rows = s.appendRow(rows, 1, keyIndex)
		if keyIndex%restoreRowCount == 0 || keyIndex == rowCount-1 {
			require.NoError(s.b, restore.AddRows(rows))
			rows = rows[:0]
		}
	}
	require.NoError(s.b, restore.Commit())
}

// applyRows overwrites uniformly random keys, and returns the longest ApplySegment.
func (s *benchmarkStore) applyRows(rowCount int) (maxDuration time.Duration) {
	for ; rowCount > 0; rowCount -= rowsPerSegment {
		segment := change.Segment{From: s.GetPosition(), Through: s.GetPosition() + 1, Changes: make(change.Batch, 0, rowsPerSegment*(len(s.value)+40))}
		for range rowsPerSegment {
			segment.Changes = s.appendRow(segment.Changes, segment.Through, int(s.random.Uint64()%uint64(*benchmarkRowCount)))
		}
		start := time.Now()
		require.NoError(s.b, s.ApplySegment(segment))
		maxDuration = max(maxDuration, time.Since(start))
	}
	return maxDuration
}

// measureRows reports the rows per second and per CPU second, background work included, of run.
func measureRows(b *testing.B, run func()) {
	readProcessorTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := readProcessorTime()
	b.ResetTimer()
	run()
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "rows/s")
	b.ReportMetric(float64(b.N)/cmp.Or(readProcessorTime()-start, 1).Seconds(), "rows/cpu-s")
}

// BenchmarkApply needs many rows to reach a steady state, as with -benchtime 6000000x.
func BenchmarkApply(b *testing.B) {
	for _, valueBytes := range []int{100, 1000} {
		b.Run(fmt.Sprintf("value=%d", valueBytes), func(b *testing.B) {
			s := openBenchmarkStore(b, valueBytes)
			measureRows(b, func() { b.ReportMetric(float64(s.applyRows(b.N).Milliseconds()), "max-ms") })
			metrics := s.current.Load().db.Metrics()
			total := metrics.Total()
			b.ReportMetric(float64(total.TableBytesCompacted+total.BlobBytesCompacted)/float64(b.N*(valueBytes+24)), "rewrites/row")
			b.ReportMetric(float64(metrics.ReadAmp()), "sorted-runs")
		})
	}
}

func BenchmarkApplyEmptySegment(b *testing.B) {
	store, err := Open(Options{FileSystem: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	for index := freshness.CommitIndex(0); b.Loop() && err == nil; index++ {
		err = store.ApplySegment(change.Segment{From: index, Through: index + 1})
	}
	require.NoError(b, cmp.Or(err, store.Close()))
}

// BenchmarkRead reads uniformly random keys, of one shop per request, after half as many random writes as there are rows.
func BenchmarkRead(b *testing.B) {
	s := openBenchmarkStore(b, 100)
	s.applyRows(*benchmarkRowCount / 2)
	keys := make([][]byte, keysPerRequest)
	readRequests := func(keyCount int, read func() (foundCount int)) {
		for ; keyCount > 0; keyCount -= keysPerRequest {
			shopStart := rand.IntN(*benchmarkRowCount/rowsPerShop) * rowsPerShop
			for i := range keys {
				keys[i] = appendBenchmarkKey(keys[i][:0], shopStart+rand.IntN(rowsPerShop))
			}
			if foundCount := read(); foundCount != len(keys) {
				b.Fatalf("found %d keys, expected %d", foundCount, len(keys))
			}
		}
	}
	readBatch := func() (foundCount int) {
		_, _ = s.ReadRows(keys, func(int, []byte, freshness.CommitIndex) { foundCount++ })
		return foundCount
	}
	readRequests(300_000, readBatch)
	rowCache := &s.current.Load().rowCache
	*rowCache = newTestRowCache(b, 1<<20)
	b.Run("ReadRows/uncached", func(b *testing.B) { measureRows(b, func() { readRequests(b.N, readBatch) }) })
	b.Run("PebbleGet", func(b *testing.B) {
		db := s.current.Load().db
		measureRows(b, func() {
			readRequests(b.N, func() (foundCount int) {
				for _, key := range keys {
					if _, closer, err := db.Get(key); err == nil && closer.Close() == nil {
						foundCount++
					}
				}
				return foundCount
			})
		})
	})
	*rowCache = newTestRowCache(b, int64(*benchmarkRowCount)*256)
	for keyIndex := range *benchmarkRowCount {
		_, err := s.GetVersion(appendBenchmarkKey(s.key[:0], keyIndex))
		require.NoError(b, err)
	}
	b.Run("ReadRows/cached", func(b *testing.B) { measureRows(b, func() { readRequests(b.N, readBatch) }) })
}

// BenchmarkFill reads keys that the row cache lacks: those of some requests, or a warm-up's share of a range.
func BenchmarkFill(b *testing.B) {
	s := openBenchmarkStore(b, 100)
	s.applyRows(*benchmarkRowCount / 2)
	s.current.Load().rowCache = newTestRowCache(b, 1<<20)
	for _, shape := range []struct{ keyCount, keysPerShop, rowsPerRange int }{
		{1, 1, rowsPerShop}, {4, 4, rowsPerShop}, {10, 10, rowsPerShop}, {32, 3, rowsPerShop}, {256, 8, rowsPerShop},
		{512, 512, 2_000_000}, {512, 512, 20_000}, {512, 512, 5120}, {512, 512, 1280},
	} {
		b.Run(fmt.Sprintf("keys=%d/of=%d", shape.keyCount, shape.rowsPerRange), func(b *testing.B) {
			keys, rangeStart := make([][]byte, shape.keyCount), 0
			measureRows(b, func() {
				for keyCount := 0; keyCount < b.N; {
					for i := range keys {
						if i%shape.keysPerShop == 0 {
							rangeStart = rand.IntN(*benchmarkRowCount/shape.rowsPerRange) * shape.rowsPerRange
						}
						keys[i] = appendBenchmarkKey(keys[i][:0], rangeStart+rand.IntN(shape.rowsPerRange))
					}
					_, err := s.ReadRows(keys, func(int, []byte, freshness.CommitIndex) { keyCount++ })
					require.NoError(b, err)
				}
			})
		})
	}
}

func BenchmarkBulkTransfer(b *testing.B) {
	s := openBenchmarkStore(b, 100)
	b.Run("snapshot", func(b *testing.B) {
		measureRows(b, func() {
			for rowCount := 0; rowCount < b.N; {
				snapshot, err := s.OpenSnapshot(everyRow)
				require.NoError(b, err)
				for rows := change.Batch(nil); err == nil && rowCount < b.N; rows, err = snapshot.ReadRows(256 << 10) {
					for range rows.All() {
						rowCount++
					}
				}
				require.NoError(b, snapshot.Close())
			}
		})
	})
	s.applyRows(*benchmarkRowCount / 2)
	b.Run("log", func(b *testing.B) {
		measureRows(b, func() {
			// Like a publisher, it reads 256 KiB per call.
			for rowCount, after := 0, freshness.CommitIndex(1); rowCount < b.N; {
				byteCount := 0
				require.NoError(b, s.ReadChanges(after, func(segment change.Segment) bool {
					rowCount, byteCount, after = rowCount+rowsPerSegment, byteCount+len(segment.Changes), segment.Through
					return byteCount < 256<<10
				}))
				after = max(after%s.GetPosition(), 1)
			}
		})
	})
	b.Run("restore", func(b *testing.B) { measureRows(b, func() { s.restoreRows(b.N) }) })
}
