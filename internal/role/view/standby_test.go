package view

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestPreparedViewTakesOverWithoutBackfill(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		writePrice := func(value string) {
			c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
				return change.Batch(nil).AppendSet(index, []byte("price:fixed"), []byte(value))
			})
			time.Sleep(200 * time.Millisecond)
		}
		a := c.startBuilder("a", nil)
		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(copyViewYAML, "row.cents")))
		time.Sleep(time.Second)
		c.head.snapshotDelay.Store(int64(3 * time.Second))
		next, present := parseWithBuiltViews(t, fmt.Sprintf(copyViewYAML, "row.unit")), a.getViewStatus("copy")
		requireBuilding := func(expected []string) {
			building, _, err := a.PrepareViews(t.Context(), next)
			require.NoError(t, err)
			require.Equal(t, expected, building)
		}
		requireDirectories := func(expectedCount int) {
			directories, err := a.env.FileSystem.List("/views")
			require.NoError(t, err)
			require.Len(t, directories, expectedCount)
		}
		requireBuilding([]string{"copy"})
		writePrice(`{"cents":1,"unit":2}`)
		require.Equal(t, "1", string(c.readKeys(a, "copy:{t}fixed")[0].Value))
		time.Sleep(5 * time.Second)
		requireBuilding(nil)
		// No change follows this preparation.
		time.Sleep(preparationLease + 2*standbyCheckInterval)
		requireDirectories(2)

		requireBuilding([]string{"copy"})
		time.Sleep(5 * time.Second)
		a.env.Config.Store(next)
		writePrice(`{"cents":3,"unit":4}`)
		require.Equal(t, "4", string(c.readKeys(a, "copy:{t}fixed")[0].Value))
		require.Equal(t, "3", string(c.readDefinition(a, present.Fingerprint, "copy:{t}fixed")[0].Value))
		time.Sleep(retirementDelay + 2*standbyCheckInterval)
		require.Contains(t, c.readDefinition(a, present.Fingerprint, "copy:{t}fixed")[0].Reason, "fingerprint")
		requireDirectories(2)
	})
}

func TestPreparedViewThatDoesNotFitLeavesThePresentOne(t *testing.T) {
	const text = `
paths:
  blobs: {tables: [blob, copy], budget: 5s}
  prices: {tables: [price, stock, card], budget: 5s}
builder: {max_memory: 8MiB}
views:
  copy: {from: "blob:<id>", key: "copy:{%s}<id>"}
`
	runCluster(t, 1, fmt.Sprintf(text, "a"), func(t *testing.T, c *testCluster) {
		// The log must hold the commits between two frames, or the present view is backfilled again.
		c.mutex.Lock()
		c.tail = change.NewTail(c.position, 1<<20)
		c.mutex.Unlock()
		a := c.startBuilder("a", nil)
		for range 140 {
			c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
				value := []byte(strings.Repeat("1", 32<<10))
				return change.Batch(nil).AppendSet(index, fmt.Appendf(nil, "blob:%d", index), value)
			})
			time.Sleep(commitInterval)
		}
		present := a.getWorkers()["copy"]
		for _, expected := range [][]string{nil, {"copy"}} {
			_, oversized, err := a.PrepareViews(t.Context(), parseWithBuiltViews(t, fmt.Sprintf(text, "b")))
			require.NoError(t, err)
			require.Equal(t, expected, oversized)
			time.Sleep(2 * time.Second)
		}
		require.Same(t, present, a.getWorkers()["copy"])
		require.Equal(t, lookup.StateAnswered, c.readKeys(a, "copy:{a}1")[0].State)
		require.False(t, a.exceedsMemoryLimit())
	})
}
