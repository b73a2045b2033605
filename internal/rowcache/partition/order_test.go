package partition

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestPagesMatchModel(t *testing.T) {
	for seed := range uint64(2) {
		random, keyCount := rand.New(rand.NewPCG(seed, 0)), []int{10, 1500}[seed]
		var current atomic.Pointer[Rows]
		current.Store(buildRows(t, 0, nil))
		current.Load().BuildOrder()
		// rows has the last change of each key.
		rows := map[string]Row{}
		for index := freshness.CommitIndex(2); index < 20_000; index++ {
			number, value := random.IntN(keyCount), bytes.Repeat([]byte{1}, random.IntN(100))
			if random.IntN(10) < int(index/2000) {
				value = nil
			}
			if suffix := string(formatKey(number)[len(testPrefix):]); value != nil || rows[suffix].Value != nil {
				rows[suffix] = Row{Value: value, Version: index}
			}
			if applyChange(t, &current, number, index, value); index%20 == 0 {
				requireRandomPage(t, random, current.Load(), rows)
			}
		}
	}
}

func requireRandomPage(t *testing.T, random *rand.Rand, actualRows *Rows, rows map[string]Row) {
	prefix := ":sku" + []string{"", "1", "9", "x"}[random.IntN(4)]
	selected := &lookup.Range{
		Limit: 1 + random.IntN(200), IsReverse: random.IntN(2) == 0,
		HasStart: random.IntN(2) == 0, Start: strconv.Itoa(random.IntN(100)),
	}
	suffixes := slices.Sorted(maps.Keys(rows))
	if selected.IsReverse {
		slices.Reverse(suffixes)
	}
	var expected, actual lookup.PageBuilder
	var expectedChange freshness.CommitIndex
	expected.Reset(selected)
	for _, suffix := range suffixes {
		if rest, hasPrefix := strings.CutPrefix(suffix, prefix); hasPrefix && selected.FollowsStart([]byte(rest)) {
			row := rows[suffix]
			if expectedChange = max(expectedChange, row.Version); row.Value != nil &&
				!expected.AddRow([]byte(rest), row.Value, row.Version) {
				break
			}
		}
	}
	lastChange, isCopied := actualRows.CopyPage([]byte(prefix), selected, &actual)
	require.True(t, isCopied)
	require.Equal(t, expected.GetPage(), actual.GetPage(), "prefix=%s range=%+v", prefix, selected)
	require.GreaterOrEqual(t, lastChange, expectedChange)
}

// Each transaction deletes one key and adds another, so a page of no later changes has every row.
func TestConcurrentScansSeeWholeTransactions(t *testing.T) {
	const rowCount = 300
	var current atomic.Pointer[Rows]
	current.Store(buildRows(t, rowCount, []byte{}))
	current.Load().BuildOrder()
	var position, pageCount atomic.Int64
	position.Store(1)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for page := new(lookup.PageBuilder); !isDone.Load(); {
				index := freshness.CommitIndex(position.Load())
				lastChange, isCopied := current.Load().CopyPage(nil, &lookup.Range{Limit: 2 * rowCount}, page)
				if isCopied && lastChange <= index && pageCount.Add(1) > 0 && page.RowCount != rowCount {
					t.Errorf("index=%d row_count=%d, expected %d", index, page.RowCount, rowCount)
					return
				}
			}
		})
	}
	for index := 2; !t.Failed() && (index < 5_000 || pageCount.Load() < 100); index++ {
		applyChange(t, &current, index-2, freshness.CommitIndex(index), nil)
		applyChange(t, &current, index-2+rowCount, freshness.CommitIndex(index), make([]byte, index%200))
		position.Store(int64(index))
		// A scan of its own leaves the readers time for theirs.
		current.Load().ScanRange(nil, &lookup.Range{}, func(*Row) bool { return true })
		for range index % 4 {
			current.Load().CopyPage(nil, &lookup.Range{Limit: rowCount}, new(lookup.PageBuilder))
		}
	}
	isDone.Store(true)
	readers.Wait()
}
