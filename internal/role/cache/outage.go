package cache

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/escalation"
)

const (
	// maxReturnDuration is how long a source that answers again may take to become current.
	maxReturnDuration = 5 * time.Second

	returningCause = "the source is returning from an outage"
)

// outageDetector recognizes the end of a source outage. Every stream is then about to resume and renew
// its entries, so a refill, an escalation or a bypass stream would only add to the backlog of writes.
type outageDetector struct {
	isEnding atomic.Bool
	// lastDownAt belongs to the goroutine of Cache.Run.
	lastDownAt time.Time
}

func (o *outageDetector) observeSource(health escalation.Health, base *dataset, baseAge time.Duration) {
	moment := base.tracker.Load().Newest.Moment
	if slices.ContainsFunc(*base.windows.Load(), func(w *window) bool { return w.tracker.Load().Newest.Moment > moment }) {
		// The replicas lagged before the outage, and will not resume with the source.
		o.lastDownAt = time.Time{}
	} else if health == escalation.HealthUnreachable && baseAge > maxAgeToWait && baseAge != freshness.UnknownAge {
		o.lastDownAt = time.Now()
	}
	o.isEnding.Store(health == escalation.HealthRecovering && time.Since(o.lastDownAt) < maxReturnDuration)
}
