package freshpath_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func TestFinalCommitReplyIsNotRetried(t *testing.T) {
	for expected, result := range map[error]commit.Result{
		freshpath.ErrUnavailable: {Outcome: commit.OutcomeUnavailable, Code: commit.CodeOverloaded},
		freshpath.ErrInvalid:     {Outcome: commit.OutcomeInvalid, Code: commit.CodeIDReused},
	} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			cluster.update(func() { cluster.results = []commit.Result{result} })
			start := time.Now()
			_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"))
			require.ErrorIs(t, err, expected)
			require.Less(t, time.Since(start), 10*time.Millisecond)
			cluster.update(func() { require.Len(t, cluster.requestIDs, 1) })
		})
	}
}

func TestCommitRetriesStayWithinBudget(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		const commitCount = 5000
		cluster.update(func() {
			cluster.results = []commit.Result{{Outcome: commit.OutcomeUnavailable, Code: commit.CodeNoLeader}}
		})
		results := make(chan error, commitCount)
		for range commitCount {
			go func() {
				_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"))
				results <- err
			}()
			time.Sleep(time.Millisecond)
		}
		for range commitCount {
			require.ErrorIs(t, <-results, freshpath.ErrUnavailable)
		}
		cluster.update(func() {
			require.InDelta(t, 1.15, float64(len(cluster.requestIDs))/commitCount, 0.1, "attempts for each commit")
		})
	})
}

func TestCommitsAvoidCacheWithoutLeader(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			cluster.update(func() {
				cluster.results, cluster.leaderlessName = []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 1}}, name
			})
			for range 1000 {
				_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"))
				require.NoError(t, err)
			}
		})
	}
}
