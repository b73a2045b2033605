package freshpath_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

func TestOnReadDescribesEachOutcome(t *testing.T) {
	var last freshpath.ReadTrace
	options := freshpath.Options{OnRead: func(_ context.Context, trace freshpath.ReadTrace) { last = trace }}
	runWithOptions(t, options, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session, startedAt := client.NewSession(), time.Now()
		results, err := session.GetMany(t.Context(), []string{"price:1", "stock:1", "price:2"})
		require.NoError(t, err)
		require.Equal(t, freshpath.ReadTrace{
			Operation: "read", StartedAt: startedAt, KeyCount: 3, Paths: []string{"prices", "stock_levels"},
			Status: "fresh", Age: max(results[0].Age, results[1].Age, results[2].Age),
		}, last)

		cluster.update(func() { cluster.age = time.Minute })
		_, err = session.Get(t.Context(), "stock:1")
		require.NoError(t, err)
		require.Equal(t, "degraded", last.Status)
		_, err = session.GetMany(t.Context(), []string{"stock:1", "price:1"})
		require.NoError(t, err)
		require.Equal(t, "refused", last.Status)
		require.Equal(t, freshpath.RefusalBudgetExceeded, last.RefusalCode)

		_, err = session.GetRange(t.Context(), "prize:{a}")
		require.ErrorIs(t, err, freshpath.ErrInvalid)
		require.Equal(t, freshpath.ReadTrace{Operation: "range", StartedAt: last.StartedAt, KeyCount: 1, Err: err}, last)
	})
}

func TestSlowHookReturnsNoExpiredAnswer(t *testing.T) {
	options := freshpath.Options{OnRead: func(context.Context, freshpath.ReadTrace) { time.Sleep(10 * time.Second) }}
	runWithOptions(t, options, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		for key, age := range map[string]time.Duration{"price:1": 0, "stock:1": time.Minute} {
			cluster.update(func() { cluster.age = age })
			result, err := client.NewSession().Get(t.Context(), key)
			require.NoError(t, err)
			require.Zero(t, time.Since(result.MeasuredAt), key)
		}
	})
}
