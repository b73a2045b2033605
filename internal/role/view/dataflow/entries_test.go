package dataflow_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
)

// Each chunk changes every group, and one of them ends empty.
func TestTransactionOfManyChunksListsEachLargeGroupOnce(t *testing.T) {
	const rowCount, groupCount = 3000, 3
	h := newViewHarness(t, "\n  v: {from: 't:<id>', key: 'v:<row % 3>', members: {row: number}, "+
		"top: {limit: 10000, by: row, order: ascending}}")
	h.ChunkLength = 10
	state := viewtest.State{}
	for index, remainder := range []int{groupCount, groupCount - 1} {
		var pairs []string
		expected := map[string]string{}
		for id := range rowCount {
			value := id*groupCount + id%remainder
			pairs = append(pairs, fmt.Sprint("t:", id), fmt.Sprint(value))
			state[fmt.Sprint("t:", id)] = viewtest.Row{Value: fmt.Sprint(value), Version: 2}
			key := fmt.Sprint("v:", value%groupCount)
			expected[key] = fmt.Sprint(cmp.Or(strings.Replace(expected[key], "]", ",", 1), "["), value, "]")
		}
		require.Equal(t, groupCount, h.writeRows(t, freshness.CommitIndex(2+index), pairs...))
		require.Equal(t, expected, h.subscriberRows)
		var maxPartialBytes int
		h.CheckProgress = func(int) error {
			if list := h.readRow("v:0"); len(list) < len(expected["v:0"]) {
				maxPartialBytes = max(maxPartialBytes, len(list))
			}
			return nil
		}
		h.backfill(state, 3)
		require.Less(t, maxPartialBytes, 2<<10, "a large list was built before the end of the load")
		require.Equal(t, expected["v:0"], h.readRow("v:0"))
	}
}

func TestGroupKeepsItsOrderAtEverySize(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { checkGroupOrder(t, false) })
	t.Run("on disk", func(t *testing.T) { checkGroupOrder(t, true) })
}

// Each group outgrows its own row, is emptied, and grows again.
func checkGroupOrder(t *testing.T, usesDisk bool) {
	const groupCount, rowCount, stepCount, limit = 3, 900, 3000, 150
	const header = "\n  v: {from: 't:<g>:<id>', key: 'v:<g>', members: {row: number}, "
	top := newViewHarness(t, header+fmt.Sprintf("top: {limit: %d, by: row, order: ascending}}", limit))
	extremes := newViewHarness(t, header+"aggregate: {low: min(row), high: max(row)}}")
	random, index := rand.New(rand.NewPCG(1, 1)), freshness.CommitIndex(1)
	spillRandom := rand.New(rand.NewPCG(2, 2))
	if usesDisk {
		top.useDisk(t)
		extremes.useDisk(t)
	}
	groups := [groupCount]map[int]int{{}, {}, {}}
	for step := range 3 * stepCount {
		id, value := random.IntN(rowCount), random.IntN(1000)
		isDelete := step/stepCount == 1 || random.IntN(10) == 0
		if step/stepCount == 1 {
			id = step % rowCount
		}
		group, text := groups[id%groupCount], ""
		if delete(group, id); !isDelete {
			group[id], text = value, strconv.Itoa(value)
		}
		index++
		expectedTop, expectedExtremes := "", ""
		if values := slices.Sorted(maps.Values(group)); len(values) > 0 {
			expectedTop = strings.ReplaceAll(fmt.Sprint(values[:min(limit, len(values))]), " ", ",")
			expectedExtremes = fmt.Sprintf(`{"low":%d,"high":%d}`, values[0], values[len(values)-1])
		}
		for h, expected := range map[*harness]string{top: expectedTop, extremes: expectedExtremes} {
			h.writeRows(t, index, fmt.Sprintf("t:%d:%d", id%groupCount, id), text)
			h.spillAtRandom(spillRandom)
			require.Equal(t, expected, h.readRow(fmt.Sprintf("v:%d", id%groupCount)), "step=%d", step)
		}
	}
}
