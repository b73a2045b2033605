package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/transport/freeze"
)

// maxClockGap is the silence above which a freeze that the tolerated drift could hide, of under a hundredth
// of it, is added to the earlier watermarks.
const maxClockGap = time.Minute

// upstreamClock is what a Follower has seen of one upstream's clock, in subscriptions and status calls.
type upstreamClock struct {
	link freshness.Link
	// link has seen every freeze from observedSince through receivedAt, if isObserved. latest has the latest reading.
	observedSince, receivedAt clock.Time
	isObserved                bool
	latest                    freshness.Echo
	// Silences above maxClockGap, of which the last ended at gapEndedAt, could hide freezes of hiddenDuration.
	gapEndedAt     clock.Time
	hiddenDuration time.Duration
}

func (c *upstreamClock) convertEcho(echo freshness.Echo, receivedAt clock.Time) freshness.Moment {
	// A lower reading follows a restart.
	if !c.isObserved || echo.Elapsed < c.latest.Elapsed {
		*c = upstreamClock{observedSince: receivedAt, isObserved: true}
	} else if gap := receivedAt.Sub(c.receivedAt); gap > maxClockGap {
		c.gapEndedAt, c.hiddenDuration = receivedAt, c.hiddenDuration+gap/100
	}
	c.receivedAt, c.latest = receivedAt, echo
	moment := c.link.ConvertEcho(echo, receivedAt)
	if moment != freshness.UnknownMoment && !moment.IsAfter(c.gapEndedAt) {
		moment -= freshness.Moment(c.hiddenDuration)
	}
	return moment
}

// checkLocalClock precedes convertEcho. It finds a freeze of this node that has also ended its connections, so that
// no frame echoes a probe from before.
func (c *upstreamClock) checkLocalClock(freezes *freeze.Detector, echo freshness.Echo, receivedAt clock.Time) {
	if extended := c.latest; c.isObserved && freshness.NewMoment(extended.ProbeSentAt) > freezes.GetDetectionMoment() {
		extended.Held += echo.Elapsed - extended.Elapsed
		freezes.CheckEcho(extended, receivedAt)
	}
}

func (f *Follower) findUpstreamClock(name string) *upstreamClock {
	if f.upstreamClocks[name] == nil {
		f.upstreamClocks[name] = &upstreamClock{}
	}
	return f.upstreamClocks[name]
}

func (s *subscription) convertEcho(echo freshness.Echo, now clock.Time) freshness.Moment {
	switch {
	case negativecontrol.IsEnabled(negativecontrol.AgeFromReceiveTime):
		return freshness.ConvertAge(now, 0, echo.Age)
	case negativecontrol.IsEnabled(negativecontrol.AgeFromWallClock):
		transit := s.host.Clock.ReadWallTime().Sub(time.Unix(0, int64(echo.ProbeSentAt)))
		return freshness.ConvertAge(now.Add(-transit), 0, echo.Age)
	case echo.ProbeSentAt > now.Add(2*clock.MaxReadingError):
		// No probe of this connection was sent in the future.
		return freshness.UnknownMoment
	}
	s.clock.checkLocalClock(&s.host.Validity.Freezes, echo, now)
	probedAt := freshness.NewMoment(echo.ProbeSentAt)
	if probedAt > s.discardedAt {
		s.host.Validity.Freezes.CheckEcho(echo, now)
	}
	if detectedAt := s.host.Validity.getCutoff(); detectedAt != s.discardedAt {
		s.discardWatermarks(detectedAt)
	}
	if probedAt <= s.discardedAt {
		return freshness.UnknownMoment
	}
	// An upstream that was cut off during a revocation still reports the revoked watermarks.
	if moment := s.clock.convertEcho(echo, now); !s.host.Validity.Revocations.isRevoked(moment) {
		return moment
	}
	return freshness.UnknownMoment
}

// discardWatermarks lets the Tracker accept a known watermark again, with its true age, and makes the next probe due.
func (s *subscription) discardWatermarks(detectedAt freshness.Moment) {
	s.discardedAt, s.hasAge = detectedAt, false
	position := s.getReceivedPosition()
	s.queue.push(event{kind: kindUpdate, segment: change.Segment{From: position, Through: position},
		voidsWatermarks: true}, 0)
}
