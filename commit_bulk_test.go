package freshpath_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func TestBulkCommitsWaitInClientAndOthersDoNot(t *testing.T) {
	runWithOptions(t, freshpath.Options{CommitTimeout: 400 * time.Millisecond}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		const admittedCount, excessCount = 8, 4
		cluster.update(func() { cluster.results = []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 7}} })
		results := make(chan error)
		commitValue := func(valueBytes int) {
			_, err := client.NewSession().Commit(t.Context(), freshpath.Set("rec:1", make([]byte, valueBytes)))
			results <- err
		}
		go commitValue(1) // It opens the connection.
		require.NoError(t, <-results)
		cluster.update(func() { cluster.commitDelay, cluster.requestIDs = 250*time.Millisecond, nil })
		for range admittedCount + excessCount {
			go commitValue(1_000_000)
		}
		synctest.Wait()
		go commitValue(1)
		for range excessCount {
			err := <-results
			require.ErrorIs(t, err, freshpath.ErrUnavailable)
			require.ErrorContains(t, err, "bulk transaction was not sent")
		}
		cluster.update(func() {
			cluster.commitDelay = 0
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(cluster.requestIDs))), admittedCount+1)
		})
		go commitValue(1_000_000)
		for range admittedCount + 2 {
			require.NoError(t, <-results)
		}
		time.Sleep(time.Second) // The delayed reads end.
	})
}
