package cache

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// These are what a cache reports about its own ability to answer. A source outage does not change that.
const (
	// stateStarting lasts until the base stream has an age.
	stateStarting = "starting"
	// stateCatchingUp says that the base stream lags while that of a peer does not.
	stateCatchingUp = "catching_up"
	// stateWarming says that it is loading its hot keys.
	stateWarming = "warming"
	stateServing = "serving"
)

func (l *layout) getServingState() string {
	base := l.getBaseDataset()
	switch {
	case base.rows.Tracker.Load().GetNominalMoment() == freshness.UnknownMoment:
		return stateStarting
	case base.computeLagMargin(base.cache.env.Clock.Now()) < 0 && len(base.survey.result.Load().peers) > 0:
		return stateCatchingUp
	case base.cache.isWarming():
		return stateWarming
	}
	return stateServing
}

// IsIsolated reports whether the base stream lags, and the cache reaches none of its peers and replicas.
func (c *Cache) IsIsolated() bool {
	return c.layout.Load().getBaseDataset().survey.result.Load().isIsolated
}

// WaitForSettings returns once the cluster has confirmed the settings of a starting cache, or after timeout. A request
// that the cache took earlier would be refused: it cannot wait, because it was authorized under unconfirmed settings.
func (c *Cache) WaitForSettings(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for c.awaitsSettings.Load() && ctx.Err() == nil {
		watch.Sleep(ctx, settingsPollInterval)
	}
}
