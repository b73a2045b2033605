package freshpath_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/vectors"
)

func TestCommitVectors(t *testing.T) {
	for _, vector := range vectors.LoadFile(t, ".").Commits {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			finalRefusal := commit.Result{Outcome: commit.OutcomeUnavailable, Code: commit.CodeOverloaded}
			cluster.update(func() { cluster.results = []commit.Result{vector.BuildResult(t), finalRefusal} })
			session, startedAt := client.NewSession(), time.Now()
			_, err := session.Commit(t.Context(), freshpath.IfVersion("price:a b", 1), freshpath.Delete("order:1"))

			expected := map[string]error{
				"": freshpath.ErrUnavailable, "conflict": freshpath.ErrConflict, "invalid": freshpath.ErrInvalid,
			}[vector.Error]
			if vector.MayCommit {
				expected = freshpath.ErrUnknownOutcome
			}
			require.ErrorIs(t, err, expected, vector.Name)
			require.Equal(t, vector.Floor, session.GetFloor("prices"), vector.Name)
			var hasRetried bool
			cluster.update(func() { hasRetried = len(cluster.requestIDs) > 1 })
			require.Equal(t, vector.Retries && !vector.GoReturnsUnavailable, hasRetried, vector.Name)
			// Every other retry follows a delay.
			require.Equal(t, vector.RenewsExpiry, hasRetried && time.Since(startedAt) < 5*time.Millisecond, vector.Name)
		})
	}
}

func TestAgeVectors(t *testing.T) {
	convertMilliseconds := func(count int64) time.Duration { return time.Duration(count) * time.Millisecond }
	for _, vector := range vectors.LoadFile(t, ".").Ages {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			// The answer of another cache would be younger than the vector's.
			cluster.stops[1]()
			cluster.stops[2]()
			cluster.update(func() {
				cluster.replyDelay = convertMilliseconds(vector.RoundTripMilliseconds)
				// The cache adds the drift of its own clock.
				cluster.age = time.Duration(float64(convertMilliseconds(vector.Reply.AgeMilliseconds)) *
					(1 - freshness.MaxDrift))
				cluster.editAnswer = func(_ string, _ *lookup.Batch, item *lookup.Item) {
					item.Limits.Budget = convertMilliseconds(vector.BudgetMilliseconds)
					item.Limits.MaxStale = convertMilliseconds(vector.MaxStaleMilliseconds)
				}
			})
			startedAt := time.Now()
			result, err := client.NewSession().Get(t.Context(), "stock:a")
			if vector.Expected.Status == "refused" {
				var refusal *freshpath.RefusalError
				require.ErrorAs(t, err, &refusal, vector.Name)
				require.Equal(t, freshpath.RefusalBudgetExceeded, refusal.Code, vector.Name)
				return
			}
			require.NoError(t, err, vector.Name)
			require.Equal(t, vector.Expected.Status == "degraded", result.Degraded, vector.Name)
			// Go does not round to milliseconds, and allows for the error of its clock readings.
			const tolerance = float64(time.Millisecond)
			// After a degraded answer it also waits for a hedge, which might be fresh.
			hedgeWait := time.Since(startedAt) - convertMilliseconds(vector.RoundTripMilliseconds)
			age := result.Age - time.Duration(float64(hedgeWait)/(1-freshness.MaxDrift))
			require.InDelta(t, convertMilliseconds(vector.Expected.AgeMilliseconds), age, tolerance, vector.Name)
			require.InDelta(t, convertMilliseconds(vector.Expected.TTLMilliseconds), result.TTL, tolerance, vector.Name)
		})
	}
}
