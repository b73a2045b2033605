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
			progress, err := a.PrepareViews(t.Context(), next)
			require.NoError(t, err)
			require.Equal(t, expected, progress.BuildingViews)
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

func TestPreparationOutlastsAStallOfTheSource(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		a := c.startBuilder("a", nil)
		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(copyViewYAML, "row.cents")))
		time.Sleep(time.Second)
		budget, names := a.getWorkers()["copy"].getBudget(), []string{"copy"}
		c.source.snapshotDelay.Store(int64(time.Minute))
		c.head.snapshotDelay.Store(int64(time.Minute))
		for _, step := range []struct {
			isStalledNext bool
			expected      PreparationProgress
		}{
			{true, PreparationProgress{BuildingViews: names}},
			{false, PreparationProgress{BuildingViews: names, StalledViews: names}},
			{false, PreparationProgress{BuildingViews: names}},
		} {
			actual, err := a.PrepareViews(t.Context(), parseWithBuiltViews(t, fmt.Sprintf(copyViewYAML, "row.unit")))
			require.NoError(t, err)
			require.Equal(t, step.expected, actual)
			c.source.isStalled.Store(step.isStalledNext)
			c.head.isStalled.Store(step.isStalledNext)
			time.Sleep(budget + time.Second)
		}
	})
}

// blobViewYAML takes a hash tag for the view's keys, and the memory limit in MiB.
const blobViewYAML = `
paths:
  blobs: {tables: [blob, copy], budget: 5s}
  prices: {tables: [price, stock, card], budget: 5s}
builder: {max_memory: %[2]dMiB}
views:
  copy: {from: "blob:<id>", key: "copy:{%[1]s}<id>"}
`

// startBlobBuilder returns a builder of blobViewYAML, whose view takes about 6 MiB.
func (c *testCluster) startBlobBuilder() *testBuilder {
	// The log must hold the commits between two frames, or the present view is backfilled again.
	c.mutex.Lock()
	c.tail = change.NewTail(c.position, 1<<20)
	c.mutex.Unlock()
	builder := c.startBuilder("a", nil)
	for range 1100 {
		c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
			value := []byte(strings.Repeat("1", 4<<10))
			return change.Batch(nil).AppendSet(index, fmt.Appendf(nil, "blob:%d", index), value)
		})
		time.Sleep(commitInterval / 8)
	}
	return builder
}

// prepareBlobView returns the progress 2 s after it has begun the preparation.
func (c *testCluster) prepareBlobView(builder *testBuilder, tag string) PreparationProgress {
	time.Sleep(commitInterval)
	next := parseWithBuiltViews(c.T, fmt.Sprintf(blobViewYAML, tag, 1))
	progress, err := builder.PrepareViews(c.T.Context(), next)
	require.NoError(c.T, err)
	require.Equal(c.T, PreparationProgress{BuildingViews: []string{"copy"}}, progress, "tag=%s", tag)
	time.Sleep(2 * time.Second)
	progress, err = builder.PrepareViews(c.T.Context(), next)
	require.NoError(c.T, err)
	return progress
}

func TestPreparedViewThatDoesNotFitLeavesThePresentOne(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(blobViewYAML, "a", 8), func(t *testing.T, c *testCluster) {
		a := c.startBlobBuilder()
		present := a.getWorkers()["copy"]
		require.Equal(t, PreparationProgress{OversizedViews: []string{"copy"}}, c.prepareBlobView(a, "b"))
		require.Same(t, present, a.getWorkers()["copy"])
		require.Equal(t, lookup.StateAnswered, c.readKeys(a, "copy:{a}1")[0].State)
		require.False(t, a.exceedsMemoryLimit())

		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(blobViewYAML, "a", 64)))
		require.Zero(t, c.prepareBlobView(a, "b"))
	})
}

// Two definitions fit in memory, and three do not.
func TestUnusedDefinitionGivesWayToThePreparedOne(t *testing.T) {
	const limitMiB = 16
	runCluster(t, 1, fmt.Sprintf(blobViewYAML, "a", limitMiB), func(t *testing.T, c *testCluster) {
		a := c.startBlobBuilder()
		for _, abandonedTag := range []string{"b", "c", "b"} {
			require.Zero(t, c.prepareBlobView(a, abandonedTag))
		}
		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(blobViewYAML, "b", limitMiB)))
		time.Sleep(commitInterval)
		require.Len(t, a.getStandbyWorkers(), 1)
		require.Zero(t, c.prepareBlobView(a, "c"))
		require.False(t, a.exceedsMemoryLimit())
	})
}

func TestOversizedViewIsBuiltAgainForTheNextCommand(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(blobViewYAML, "a", 8), func(t *testing.T, c *testCluster) {
		a := c.startBlobBuilder()
		for range 2 {
			require.Equal(t, PreparationProgress{OversizedViews: []string{"copy"}}, c.prepareBlobView(a, "b"))
		}
	})
}

func TestRestartedBuilderReportsAnUnbuiltViewAsBuilding(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(copyViewYAML, "row.cents"), func(t *testing.T, c *testCluster) {
		c.source.snapshotDelay.Store(int64(time.Minute))
		c.head.snapshotDelay.Store(int64(time.Minute))
		a := c.startBuilder("a", nil)
		actual, err := a.PrepareViews(t.Context(), parseWithBuiltViews(t, fmt.Sprintf(copyViewYAML, "row.unit")))
		require.NoError(t, err)
		require.Equal(t, []string{"copy"}, actual.BuildingViews)
	})
}
