package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
)

// constantWatcher is its own only watch, and repeats one watermark.
type constantWatcher struct {
	lookup.Reader
	watermark lookup.Answer
}

func (w *constantWatcher) OpenWatch(rowwatch.Request, func(*config.Table) error) (rowwatch.Watch, error) {
	return w, nil
}

func (w *constantWatcher) ReadUpdate(context.Context, time.Duration) (rowwatch.Update, error) {
	return rowwatch.Update{Steps: []rowwatch.Step{{Watermark: w.watermark}}}, nil
}

func (*constantWatcher) ReleaseUpdate() {}

func (*constantWatcher) IsUnderPressure() bool { return false }

func (*constantWatcher) Close() {}

func TestWatermarkIsFreshOnlyDuringTheLeaseOfItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeClock := clock.NewRuntime()
		watcher := &constantWatcher{watermark: lookup.Answer{
			State: lookup.StateAnswered, Moment: freshness.NewMoment(nodeClock.Now()), Limits: freshness.Limits{Budget: time.Hour},
		}}
		requests := &Service{Env: &environment.Environment{Clock: nodeClock}, Reader: watcher}
		opened, err := requests.OpenWatch(nil, rowwatch.Request{Targets: []rowwatch.Target{{Key: []byte("price:a")}}})
		require.NoError(t, err)
		// The second update is that of a source outage: its age is above the lease, and within the budget.
		for range 2 {
			update, err := opened.ReadUpdate(t.Context(), 0)
			require.NoError(t, err)
			status, _ := update.GetLastWatermark().Classify(nodeClock.Now().Add(freshness.LimitsLease-time.Second), 0)
			require.Equal(t, freshness.StatusFresh, status)
			status, _ = update.GetLastWatermark().Classify(nodeClock.Now().Add(freshness.LimitsLease), 0)
			require.Equal(t, freshness.StatusRefused, status)
			time.Sleep(time.Minute)
		}
	})
}
