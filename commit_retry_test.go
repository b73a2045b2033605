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

func TestCommitsLeaveSilentCacheAfterDeniedHedge(t *testing.T) {
	for _, address := range []string{"a:3", "b:3"} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			const commitCount = 500
			cluster.update(func() { cluster.results = []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 1}} })
			_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"))
			require.NoError(t, err)
			cluster.update(func() { cluster.silentAddress = address })
			results := make(chan error, commitCount)
			for range commitCount {
				go func() {
					_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"))
					results <- err
				}()
			}
			for range commitCount {
				require.NoError(t, <-results)
			}
		})
	}
}

func TestRepeatsEndBeforeSourceForgetsID(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		commitWithResult := func(id string, result commit.Result) error {
			cluster.update(func() { cluster.results, cluster.requestIDs = []commit.Result{result}, nil })
			_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"), freshpath.RequestID(id))
			return err
		}
		unavailable, invalid := commit.Result{Outcome: commit.OutcomeUnavailable}, commit.Result{Outcome: commit.OutcomeInvalid}
		require.ErrorIs(t, commitWithResult("unsent", invalid), freshpath.ErrInvalid)
		require.ErrorIs(t, commitWithResult("unsent", unavailable), freshpath.ErrUnknownOutcome)
		startedAt := time.Now()
		require.ErrorIs(t, commitWithResult("sent", commit.Result{}), freshpath.ErrUnknownOutcome)
		for time.Since(startedAt) < commit.MaxRepeatDelay {
			for _, result := range []commit.Result{unavailable, invalid} {
				err := commitWithResult("sent", result)
				require.ErrorIs(t, err, freshpath.ErrUnknownOutcome)
				require.NotErrorIs(t, err, freshpath.ErrUnavailable)
				require.NotErrorIs(t, err, freshpath.ErrInvalid)
			}
			time.Sleep(10 * time.Second)
		}
		committed := commit.Result{Outcome: commit.OutcomeCommitted, Index: 1}
		for range 5 {
			require.ErrorIs(t, commitWithResult("sent", committed), freshpath.ErrRepeatExpired)
			cluster.update(func() { require.Empty(t, cluster.requestIDs) })
			time.Sleep(time.Minute)
		}
		require.NoError(t, commitWithResult("unsent", committed))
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
