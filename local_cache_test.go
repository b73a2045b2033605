package freshpath_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

var localCacheOptions = freshpath.Options{LocalCacheBytes: 1 << 20, HedgeDelay: time.Second}

// readAndLocate returns the result for key, and whether no cache was asked.
func readAndLocate(t *testing.T, cluster *fakeCluster, session *freshpath.Session, key string, options ...freshpath.ReadOption) (result freshpath.Result, isLocal bool) {
	cluster.takeReadCounts()
	result, err := session.Get(t.Context(), key, options...)
	require.NoError(t, err)
	require.Equal(t, key, string(result.Value))
	return result, len(cluster.takeReadCounts()) == 0
}

func TestLocalEntryLivesForRemainingBudget(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		cluster.update(func() { cluster.age = 500 * time.Millisecond })
		first, _ := readAndLocate(t, cluster, session, "order:1")
		clear(first.Value)
		time.Sleep(time.Second)
		for range 2 {
			result, isLocal := readAndLocate(t, cluster, session, "order:1")
			require.True(t, isLocal)
			require.GreaterOrEqual(t, result.Age, 1500*time.Millisecond)
			clear(result.Value)
		}
		time.Sleep(500 * time.Millisecond)
		_, isLocal := readAndLocate(t, cluster, session, "order:1")
		require.False(t, isLocal, "the entry is past its budget")

		time.Sleep(500 * time.Millisecond)
		_, isLocal = readAndLocate(t, cluster, session, "order:1", freshpath.WithBudget(900*time.Millisecond))
		require.False(t, isLocal, "the entry is past the call's budget")
	})
}

func TestLocalEntryIsNeverBelowFloor(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		reader, writer := client.NewSession(), client.NewSession()
		readAndLocate(t, cluster, reader, "price:1")
		readAndLocate(t, cluster, reader, "price:2")
		cluster.update(func() {
			cluster.asOf, cluster.results = 20, []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 20}}
		})
		_, err := writer.Commit(t.Context(), freshpath.Set("price:1", nil))
		require.NoError(t, err)
		for _, session := range []*freshpath.Session{writer, reader} {
			result, _ := readAndLocate(t, cluster, session, "price:1")
			require.Equal(t, uint64(20), result.AsOf)
		}
		result, isLocal := readAndLocate(t, cluster, client.NewSession(), "price:2")
		require.True(t, isLocal)
		require.Equal(t, uint64(10), result.AsOf)
		result, _ = readAndLocate(t, cluster, reader, "price:2")
		require.Equal(t, uint64(20), result.AsOf, "a local hit must raise the floor")
	})
}

func TestLocalEntryThatExpiresDuringReadIsReadAgain(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		readAndLocate(t, cluster, session, "order:{a}:1")
		time.Sleep(1800 * time.Millisecond)
		cluster.update(func() { cluster.replyDelay = 300 * time.Millisecond })
		results, err := session.GetMany(t.Context(), []string{"order:{a}:1", "stock:{a}:1"})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		require.Less(t, results[0].Age, time.Second)
	})
}

func TestLocalCacheStopsWithoutConfirmedBudgets(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		readAndLocate(t, cluster, session, "rec:1")
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			_, isLocal := readAndLocate(t, cluster, session, "rec:1")
			require.True(t, isLocal)
		}
		for _, stop := range cluster.stops {
			stop()
		}
		time.Sleep(2 * time.Second)
		_, err := session.Get(t.Context(), "rec:1")
		require.ErrorIs(t, err, freshpath.ErrStale, "the budget may have been tightened meanwhile")
	})
}

func TestSecondReadSharesTheReadTimeout(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		readAndLocate(t, cluster, session, "order:{a}:1")
		cluster.update(func() { cluster.replyDelay = 10 * time.Second })
		startedAt := time.Now()
		results, err := session.GetMany(t.Context(), []string{"order:{a}:1", "stock:{a}:1"})
		require.NoError(t, err)
		require.ErrorIs(t, results[0].Err, freshpath.ErrStale)
		require.LessOrEqual(t, time.Since(startedAt), 2500*time.Millisecond)
	})
}

func TestTightestBudgetOptionApplies(t *testing.T) {
	runWithOptions(t, freshpath.Options{}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.age = 1500 * time.Millisecond })
		tight, loose := freshpath.WithBudget(time.Second), freshpath.WithBudget(time.Hour)
		for _, options := range [][]freshpath.ReadOption{{tight, loose}, {loose, tight}, {tight, freshpath.WithSnapshot()}} {
			_, err := client.NewSession().Get(t.Context(), "order:1", options...)
			require.ErrorIs(t, err, freshpath.ErrStale)
		}
	})
}

// publishSettings makes env report its configuration under configVersion, as the source had it now.
func publishSettings(env *environment.Environment, configVersion uint64) {
	env.Settings.Store(&environment.Settings{
		Config: env.Config.Load(), Topology: env.Topology.Load(), ConfigVersion: configVersion, Moment: freshness.NewMoment(env.Clock.Now()),
	})
}

func TestCutOffCacheDoesNotRestoreAnOldBudget(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		readAndLocate(t, cluster, client.NewSession(), "rec:1")
		tighter, err := config.Parse("tighter.yaml", []byte("paths: {recommendations: {tables: [rec], budget: 1m}}"))
		require.NoError(t, err)
		publishSettings(cluster.environments[0], 1)
		for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 100 * time.Millisecond {
			for _, env := range cluster.environments[1:] {
				env.Config.Store(tighter)
				publishSettings(env, 2)
			}
			time.Sleep(100 * time.Millisecond)
			if elapsed >= 2*time.Second {
				result, isLocal := readAndLocate(t, cluster, client.NewSession(), "rec:1")
				require.True(t, isLocal, "elapsed=%v", elapsed)
				require.LessOrEqual(t, result.TTL, time.Minute, "elapsed=%v", elapsed)
			}
		}
	})
}

func TestLocalCacheServesWhileNoCacheHasRecentSettings(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		readAndLocate(t, cluster, client.NewSession(), "rec:1")
		for _, env := range cluster.environments {
			publishSettings(env, 1)
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			_, isLocal := readAndLocate(t, cluster, client.NewSession(), "rec:1")
			require.True(t, isLocal)
		}
	})
}

func TestClosedClientAnswersNothingLocally(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		readAndLocate(t, cluster, session, "order:1")
		require.NoError(t, client.Close())
		_, err := session.Get(t.Context(), "order:1")
		require.ErrorIs(t, err, freshpath.ErrStale)
	})
}
