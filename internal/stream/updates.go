package stream

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A subscription that has caught up reads the log at most once a tick. A tick lasts one frameInterval for each
	// subscribersPerInterval subscribers of the node, up to maxTickInterval (journal/gateways.md).
	frameInterval          = 4 * time.Millisecond
	subscribersPerInterval = 10
	maxTickInterval        = 12 * frameInterval
	// Watermarks are at least minIdleTickCount ticks apart, and at most maxIdleTickCount at freshness.PaceTight.
	minIdleTickCount = 2
	maxIdleTickCount = 5
	// At freshness.PaceIdle, an older watermark waits for the keep-alive frame. That offsets the status calls of a lag.
	maxPromptAge = 5 * time.Second
	// After a frame below sparseFrameBytes, changes that go with the next watermark are also read only then.
	sparseFrameBytes = targetFrameBytes / 4
)

// schedule is how a subscription is served at one freshness.Pace.
type schedule struct {
	tick time.Duration
	// watermarkInterval separates two watermarks. changeInterval separates two frames of changes between those, and is
	// zero if there are none.
	watermarkInterval, changeInterval time.Duration
	// skipsTimer says that an early change is read with the next one, or with the next watermark. A timer would cost
	// more than the wakeups that it saves, unless many subscriptions share it.
	skipsTimer bool
}

func (s *publication) computeSchedule(pace freshness.Pace) schedule {
	tick := min(time.Duration(1+s.CountSubscribers()/subscribersPerInterval)*frameInterval, maxTickInterval)
	tight := min(max(s.request.Budget/idleIntervalDivisor, minIdleInterval, minIdleTickCount*tick), maxIdleInterval)
	computed := schedule{tick: tick, watermarkInterval: maxIdleInterval}
	if pace == freshness.PaceTight {
		computed.watermarkInterval = tight
	}
	sendsChanges := pace > freshness.PaceIdle
	switch {
	case sendsChanges && s.request.NeedsEveryTick:
		computed.changeInterval = tick
	case sendsChanges && 2*tight <= computed.watermarkInterval:
		computed.changeInterval = tight
	default:
		computed.tick, computed.skipsTimer = max(tick, tight/maxIdleTickCount), tick == frameInterval
	}
	return computed
}

// selectTick returns the interval after a read of the log.
func (s schedule) selectTick(hasChanges bool) time.Duration {
	if hasChanges {
		return max(s.tick, s.changeInterval)
	}
	return s.tick
}

// watermarkPacer selects the watermarks that cause a frame. It counts in their own time, because a timer at each hop
// would add an interval of age at each hop.
type watermarkPacer struct {
	latest freshness.Moment
	isDue  bool
}

// observeMoment selects the first watermark of each interval, and any that upstream has already paced.
func (p *watermarkPacer) observeMoment(moment freshness.Moment, interval time.Duration) {
	period := freshness.Moment(interval)
	p.isDue = p.isDue || moment/period != p.latest/period || moment > p.latest+period*3/4
	p.latest = moment
}

// postponeOld applies maxPromptAge.
func (p *watermarkPacer) postponeOld(pace freshness.Pace, nodeClock clock.Clock) {
	p.isDue = p.isDue && (pace > freshness.PaceIdle || p.latest.ComputeAge(nodeClock.Now()) < maxPromptAge)
}

// mayIgnoreChanges reports whether no change can cause a frame before the next watermark or demand.
func (s *publication) mayIgnoreChanges(planned schedule, requested freshness.Demand) bool {
	return s.isSparse && s.HasLongLogs && planned.changeInterval == 0 && !requested.IsOpenAt(s.pending.From)
}

// sendUpdates sends a frame for changes that are due, for a demanded position, for a watermark that is due, and
// otherwise only to show that the connection works.
func (s *publication) sendUpdates(ctx context.Context) error {
	timer := watch.NewTimer(keepAliveInterval)
	defer timer.Stop()
	// A watermark that is due waits only until firstTickAt.
	var keepAliveAt, tickAt, firstTickAt time.Time
	var watermarks watermarkPacer
	for pending := &s.pending; ctx.Err() == nil; {
		watermarkChanged := s.tracker.WatchWatermarks()
		progress, progressChanged, err := s.watchServedProgress()
		if err != nil {
			return err
		}
		hasAdvanced := progress.Position > pending.Through
		requested, demandChanged := s.demand.Watch()
		isDemanded, probe := requested.IsOpenAt(pending.From), s.probe.Load()
		if isDemanded {
			s.tracker.RequestPosition(requested.Index)
		}
		s.forwardPace(probe)
		planned := s.computeSchedule(probe.pace)
		watermarks.observeMoment(progress.GetNominalMoment(), planned.watermarkInterval)
		watermarks.postponeOld(probe.pace, s.Clock)
		// Waiting before a frame, and not after one, spares a stream with few changes a wakeup.
		if watermarks.isDue && firstTickAt.Before(tickAt) {
			tickAt = firstTickAt
		}
		if hasAdvanced && !isDemanded && time.Now().Before(tickAt) {
			if planned.skipsTimer && !watermarks.isDue && tickAt.Before(keepAliveAt) {
				waitForEvent(ctx, timer, keepAliveAt, progressChanged, demandChanged)
			} else {
				waitForEvent(ctx, timer, tickAt, watermarkChanged, demandChanged)
			}
			continue
		}
		if err := s.partition.extendSegment(pending, progress.Position); err != nil {
			return err
		}
		isBehind, byteCount := pending.Through < progress.Position, len(pending.Changes)
		s.hasCaughtUp = s.hasCaughtUp || !isBehind
		areChangesDue := byteCount >= targetFrameBytes || byteCount > 0 && planned.changeInterval > 0
		isDue := isBehind || areChangesDue || isDemanded && pending.Through > pending.From || watermarks.isDue ||
			!time.Now().Before(keepAliveAt)
		if isDue {
			if err := s.sendProgress(ctx, progress); err != nil {
				return err
			}
			watermarks.isDue, keepAliveAt = false, time.Now().Add(keepAliveInterval)
		}
		if isBehind {
			continue
		}
		if hasAdvanced {
			firstTickAt = time.Now().Add(watch.ComputeTickDelay(s.Name, frameInterval))
			tickAt = time.Now().Add(watch.ComputeTickDelay(s.Name, planned.selectTick(byteCount > 0)))
		}
		if s.mayIgnoreChanges(planned, requested) {
			progressChanged = watermarkChanged
		}
		waitForEvent(ctx, timer, keepAliveAt, progressChanged, demandChanged)
	}
	return ctx.Err()
}

// watchServedProgress is limitProgress, but fails for a feed that was replaced or withdrawn.
func (s *publication) watchServedProgress() (*freshness.Progress, <-chan struct{}, error) {
	if err := s.checkFeedIsServed(); err != nil {
		return nil, nil, err
	}
	return s.limitProgress(s.pending.Through)
}

func (s *publication) checkFeedIsServed() error {
	if feed, err := s.FindFeed(&s.request); err != nil || feed.GetTracker() != s.tracker {
		return errors.Join(err, fmt.Errorf("dataset=%q is no longer served", s.request.Dataset))
	}
	return nil
}

// sendProgress sends the pending changes with the watermarks of progress.
func (s *publication) sendProgress(ctx context.Context, progress *freshness.Progress) error {
	s.isSparse = len(s.pending.Changes) < sparseFrameBytes
	// A stream that lacks bandwidth repeats a watermark until it has reached it, so its subscriber measures the lag.
	holdsWatermark := s.pending.Through < progress.Position && s.throttle != nil && s.watermark.Index > s.pending.From
	if !holdsWatermark {
		s.watermark = progress.Newest
	}
	if err := s.sendPending(ctx, holdsWatermark); err != nil {
		return err
	}
	return s.sendOtherWatermark(progress.Unverified)
}

func waitForEvent(ctx context.Context, timer *watch.Timer, deadline time.Time, progressChanged, demandChanged <-chan struct{}) {
	timer.Reset(time.Until(deadline))
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-progressChanged:
	case <-demandChanged:
	}
}

// sendPending sends a large transaction in parts, each with the newest watermark unless holdsWatermark. A
// subscriber would take the transfer of one frame for a stall, and start it again at another upstream.
func (s *publication) sendPending(ctx context.Context, holdsWatermark bool) error {
	segment := s.pending
	s.pending = change.Segment{From: segment.Through, Through: segment.Through}
	if cap(segment.Changes) <= largeSegmentBytes {
		s.pending.Changes = segment.Changes[:0]
	}
	if err := s.waitForBandwidth(ctx, len(segment.Changes)); err != nil {
		return err
	}
	for isLarge := len(segment.Changes) > largeSegmentBytes; isLarge && len(segment.Changes) > targetFrameBytes; segment.Changes = segment.Changes[targetFrameBytes:] {
		if err := s.sendFrame(kindPart, change.Segment{From: segment.From, Through: segment.From, Changes: segment.Changes[:targetFrameBytes]}); err != nil {
			return err
		}
		if !holdsWatermark {
			s.watermark = s.tracker.Load().Newest
		}
	}
	if err := s.sendFrame(kindUpdate, segment); err != nil || s.watermark.Index <= segment.Through {
		return err
	}
	// Without an earlier watermark, a subscriber would keep the age of an outage until it had received all the writes
	// that followed.
	return s.sendOtherWatermark(s.tracker.FindWatermark(segment.Through))
}

// sendOtherWatermark follows the frame of the pending changes. It sends other, unless that is zero or was in
// that frame.
func (s *publication) sendOtherWatermark(other freshness.Watermark) error {
	if other.Moment == freshness.UnknownMoment || other == s.watermark {
		return nil
	}
	defer func(newest freshness.Watermark) { s.watermark = newest }(s.watermark)
	s.watermark = other
	return s.sendFrame(kindUpdate, s.pending)
}

func (s *publication) sendFrame(kind wire.Kind, segment change.Segment) error {
	if err := s.sendLineage(); err != nil {
		return err
	}
	// The probe and the watermark are loaded before the one clock reading that measures both.
	probe, now := s.probe.Load(), s.Clock.Now()
	frame := update{segment: segment, watermarkIndex: s.watermark.Index, watermarkID: s.watermark.ID,
		echo: freshness.Echo{
			ProbeSentAt: probe.sentAt,
			Held:        max(0, now.Sub(probe.receivedAt)),
			Age:         s.watermark.Moment.ComputeAge(now),
			Elapsed:     max(0, now.Sub(s.startedAt)),
		}}
	frame.wallTime, frame.isLimited = s.watermark.WallTime, s.hasWaited
	frame.isDelayed = s.GetQueueingDelay != nil && s.GetQueueingDelay() > leadMargin
	frame.isPrompt = frame.echo.Age > maxRelayDelay && s.ApplyQueues.isPrompt()
	frame.settings, frame.isVerified = s.watermark.Settings, s.watermark.Moment.IsVerified()
	if s.Validity.isVoid(&s.watermark) {
		frame.echo.Age = freshness.UnknownAge
	}
	if negativecontrol.IsEnabled(negativecontrol.AgeFromWallClock) {
		frame.echo.ProbeSentAt = clock.Time(s.Clock.ReadWallTime().UnixNano())
	}
	return s.conn.Write(kind, frame.appendTo)
}

// forwardPace passes upstream the pace that the subscriber has requested.
func (s *publication) forwardPace(probe *receivedProbe) {
	if !probe.isInitial {
		s.tracker.RequestPace(probe.pace, probe.receivedAt, paceDuration)
	}
}
