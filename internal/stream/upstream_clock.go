package stream

import (
	"cmp"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/topology"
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
	// isTrusted says that a watermark from after observedSince has arrived, so that no later one needs a check.
	// isFirst says that the stream had no age before this upstream.
	isTrusted, isFirst bool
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
		transit := s.env.Clock.ReadWallTime().Sub(time.Unix(0, int64(echo.ProbeSentAt)))
		return freshness.ConvertAge(now.Add(-transit), 0, echo.Age)
	case echo.ProbeSentAt > now.Add(2*clock.MaxReadingError):
		// No probe of this connection was sent in the future.
		return freshness.UnknownMoment
	}
	s.clock.checkLocalClock(&s.env.Freezes, echo, now)
	probedAt := freshness.NewMoment(echo.ProbeSentAt)
	if probedAt > s.discardedAt {
		s.env.Freezes.CheckEcho(echo, now)
	}
	if detectedAt := s.env.Freezes.GetDetectionMoment(); detectedAt != s.discardedAt {
		s.discardWatermarks(detectedAt, now)
	}
	if probedAt <= s.discardedAt {
		return freshness.UnknownMoment
	}
	// An upstream that was cut off during a revocation still reports the revoked watermarks.
	if moment := s.clock.convertEcho(echo, now); !s.env.Freezes.IsRevoked(moment) {
		return moment
	}
	return freshness.UnknownMoment
}

// discardWatermarks lets the Tracker accept a known watermark again, with its true age, and makes the next probe due.
func (s *subscription) discardWatermarks(detectedAt freshness.Moment, now clock.Time) {
	s.discardedAt, s.hasAge, s.probedAt = detectedAt, false, now.Add(-probeInterval)
	position := s.getReceivedPosition()
	s.queue.push(event{kind: kindUpdate, segment: change.Segment{From: position, Through: position}, followsFreeze: true}, 0)
}

// admitWatermark returns what reported may add to a known age. An upstream may have been frozen before its clock was
// first observed, and then understates the age of every watermark from before. Such a one counts only as far as
// its WallTime and a second node agree.
func (s *subscription) admitWatermark(reported freshness.Watermark) freshness.Watermark {
	if reported.Moment == freshness.UnknownMoment {
		return reported
	}
	if s.clock.isTrusted || reported.Moment.IsAfter(s.clock.observedSince) {
		s.clock.isTrusted, s.hasAge = true, true
		return reported
	}
	reference := s.findReference()
	if s.nextFrom >= reference.Index {
		// The stream has every change that reference covers, so no wall clock can make it older than that.
		reported.Index = max(reported.Index, reference.Index)
	}
	second := s.findSecondReport(reported.Moment)
	moment := min(reported.Moment, second.Moment, reference.LimitMoment(&reported))
	switch {
	case moment == freshness.UnknownMoment:
		return freshness.Watermark{}
	case moment < reported.Moment:
		// The result is the next reference, so it keeps the offset between the clocks.
		reported.WallTime = reference.ConvertToWallTime(moment)
	case s.clock.isFirst:
		return reported
	}
	// A tracker would ignore a better second report under the same ID.
	reported.Index, reported.Moment, reported.ID = max(reported.Index, second.Position), moment, reported.ID^uint64(moment)
	return reported
}

// findReference returns the watermark that relates the source's wall clock to this node's elapsed-time clock. Only a
// node that has had none uses its own wall clock.
func (s *subscription) findReference() freshness.Watermark {
	known, now := &s.env.Freezes.Watermarks, s.env.Clock.Now()
	own := freshness.Watermark{Index: freshness.MaxCommitIndex, Moment: freshness.NewMoment(now), WallTime: s.env.Clock.ReadWallTime().UnixNano()}
	return cmp.Or(known.Load(s.Request.Dataset), known.Load(BaseDataset), own)
}

// findSecondReport returns what another node knows, which is true unless both were frozen. For a cache's stream
// without an age, the newest moment of the base stream stands for that. The first upstream of any other stream needs none.
func (s *subscription) findSecondReport(reported freshness.Moment) Status {
	second, ownMoment := *cmp.Or(s.secondReport.Load(), &Status{}), s.env.Freezes.Watermarks.Load(BaseDataset).Moment
	switch {
	case s.clock.isFirst || !s.hasAge && (ownMoment == freshness.UnknownMoment || s.env.Self.Role != topology.RoleCache):
		s.clock.isFirst, s.hasAge = true, true
		return Status{Moment: reported}
	case !s.hasAge && ownMoment >= min(reported, second.Moment):
		// The changes that the node had then may be on no upstream, so its position is not required.
		return Status{Moment: ownMoment}
	}
	return second
}

// shareSecondReport tells the subscription what the other candidates know.
func (s *supervisor) shareSecondReport() {
	if s.subscription == nil {
		return
	}
	var youngest Status
	for _, o := range s.selector.observations {
		if o != s.selector.current && o.Moment > youngest.Moment {
			youngest = o.Status
		}
	}
	s.subscription.secondReport.Store(&youngest)
}
