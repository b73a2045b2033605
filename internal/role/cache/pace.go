package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// paceDurations holds how long after a read its stream keeps the pace that the read has needed. A read that raises
// the pace to freshness.PaceTight can have to wait, so that one lasts longer.
var paceDurations = [...]time.Duration{
	freshness.PaceRead: 10 * time.Second, freshness.PaceWatch: 10 * time.Second, freshness.PaceTight: time.Minute,
}

func (d *dataset) requestPace(budget time.Duration, now clock.Time) {
	pace := freshness.SelectPace(budget)
	d.rows.Tracker.RequestPace(pace, now, paceDurations[pace])
}

// awaitsTightPace reports whether the read's budget has just raised the pace, and no watermark of that has arrived.
func (s *tableState) awaitsTightPace() bool {
	raisedAt, _ := s.route.dataset.rows.Tracker.WatchPaceRaise()
	return freshness.SelectPace(s.limits.Budget) == freshness.PaceTight && !s.isOnTarget(s.progress.Newest.Moment) &&
		s.progress.Newest.Moment < raisedAt && raisedAt.ComputeAge(s.now) < minFloorWait
}
