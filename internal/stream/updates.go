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
	// A busy subscription that has caught up reads the log once a tick, and sends what it has read with its next
	// watermark, unless it has Request.NeedsEveryTick.
	// A tick lasts one frameInterval for each subscribersPerInterval subscribers of the node, up to
	// maxTickInterval (journal/gateways.md).
	frameInterval          = 4 * time.Millisecond
	subscribersPerInterval = 10
	maxTickInterval        = 12 * frameInterval
	// Watermarks are at least minIdleTickCount ticks apart, and at most maxIdleTickCount if changes wait for them.
	minIdleTickCount = 2
	maxIdleTickCount = 5
)

func (s *publication) computeIntervals() (tick, idle time.Duration) {
	tick = min(time.Duration(1+s.CountSubscribers()/subscribersPerInterval)*frameInterval, maxTickInterval)
	idle = min(max(s.request.Budget/idleIntervalDivisor, minIdleInterval, minIdleTickCount*tick), maxIdleInterval)
	if !s.request.NeedsEveryTick {
		tick = max(tick, idle/maxIdleTickCount)
	}
	return tick, idle
}

// sendUpdates sends a frame for changes that are due, for a demanded position, for the first watermark of
// each idle interval, and otherwise only to show that the connection works.
func (s *publication) sendUpdates(ctx context.Context) error {
	timer := time.NewTimer(keepAliveInterval)
	defer timer.Stop()
	var keepAliveAt, tickAt time.Time
	var sentPeriod freshness.Moment
	for pending := &s.pending; ctx.Err() == nil; {
		// A feed that was replaced or withdrawn stops being served.
		if feed, err := s.FindFeed(&s.request); err != nil || feed.GetTracker() != s.tracker {
			return errors.Join(err, fmt.Errorf("dataset=%q is no longer served", s.request.Dataset))
		}
		progress, progressChanged := s.tracker.Watch()
		hasAdvanced := progress.Position > pending.Through
		requested, demandChanged := s.demand.Watch()
		isDemanded := requested.IsOpenAt(pending.From)
		if isDemanded {
			s.tracker.RequestPosition(requested.Index)
		}
		// Waiting before a frame, and not after one, spares a stream with few changes a wakeup.
		if hasAdvanced && !isDemanded && time.Now().Before(tickAt) {
			waitForEvent(ctx, timer, tickAt, nil, demandChanged)
			continue
		}
		if err := s.partition.extendSegment(pending, progress.Position); err != nil {
			return err
		}
		isBehind := pending.Through < progress.Position
		s.hasCaughtUp = s.hasCaughtUp || !isBehind
		tickInterval, idleInterval := s.computeIntervals()
		// Periods of the watermark's own time, unlike a timer, pass on at once what upstream has already paced.
		period := progress.GetNominalMoment() / freshness.Moment(idleInterval)
		areChangesDue := len(pending.Changes) >= targetFrameBytes || len(pending.Changes) > 0 && s.request.NeedsEveryTick
		switch {
		case isBehind || areChangesDue || isDemanded && pending.Through > pending.From || period != sentPeriod || !time.Now().Before(keepAliveAt):
			// A stream that lacks bandwidth repeats a watermark until it has reached it, so its subscriber measures the lag.
			holdsWatermark := isBehind && s.throttle != nil && s.watermark.Index > pending.From
			if !holdsWatermark {
				s.watermark = progress.Newest
			}
			if err := s.sendPending(ctx, holdsWatermark); err != nil {
				return err
			}
			if err := s.sendOtherWatermark(progress.Unverified); err != nil {
				return err
			}
			sentPeriod, keepAliveAt = period, time.Now().Add(keepAliveInterval)
		case !hasAdvanced:
			waitForEvent(ctx, timer, keepAliveAt, progressChanged, demandChanged)
		}
		if hasAdvanced && !isBehind {
			tickAt = time.Now().Add(watch.ComputeTickDelay(s.Name, tickInterval))
		}
	}
	return ctx.Err()
}

func waitForEvent(ctx context.Context, timer *time.Timer, deadline time.Time, progressChanged, demandChanged <-chan struct{}) {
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
	frame.settings, frame.isVerified = s.watermark.Settings, s.watermark.Moment.IsVerified()
	if s.Validity.isVoid(&s.watermark) {
		frame.echo.Age = freshness.UnknownAge
	}
	if negativecontrol.IsEnabled(negativecontrol.AgeFromWallClock) {
		frame.echo.ProbeSentAt = clock.Time(s.Clock.ReadWallTime().UnixNano())
	}
	return s.conn.Write(kind, frame.appendTo)
}
