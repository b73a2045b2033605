package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// paceDuration is how long after a read its stream keeps the pace that the read has needed.
const paceDuration = time.Minute

func (d *dataset) requestPace(budget time.Duration, now clock.Time) {
	d.rows.Tracker.RequestPace(freshness.SelectPace(budget), now, paceDuration)
}

// awaitsTightPace reports whether the read's budget has just raised the pace, and no watermark of that has arrived.
func (s *tableState) awaitsTightPace() bool {
	raisedAt, _ := s.route.dataset.rows.Tracker.WatchPaceRaise()
	return freshness.SelectPace(s.limits.Budget) == freshness.PaceTight && !s.isOnTarget(s.progress.Newest.Moment) &&
		s.progress.Newest.Moment < raisedAt && raisedAt.ComputeAge(s.now) < minFloorWait
}
