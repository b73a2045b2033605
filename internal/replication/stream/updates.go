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
)

const (
	// A busy subscription that has caught up gets one frame for each tick, so frames carry many
	// transactions. A tick lasts one frameInterval for each subscribersPerInterval subscribers of the node
	// or each budgetPerInterval of the stream's budget, up to maxTickInterval (journal/stream-pacing.md).
	frameInterval          = 4 * time.Millisecond
	subscribersPerInterval = 20
	budgetPerInterval      = 2500 * time.Millisecond
	maxTickInterval        = 12 * frameInterval
	minIdleInterval        = 10 * time.Millisecond
)

func computeTickInterval(subscriberCount int64, budget time.Duration) time.Duration {
	intervalCount := max(1+subscriberCount/subscribersPerInterval, int64(budget/budgetPerInterval))
	return min(time.Duration(intervalCount)*frameInterval, maxTickInterval)
}

// sendUpdates sends a frame for selected changes, for a demanded position, for the first watermark of
// each idle interval, and otherwise only to show that the connection works.
func (s *publication) sendUpdates(ctx context.Context, position freshness.CommitIndex) error {
	idleInterval, tracker := max(s.request.IdleInterval, minIdleInterval), s.feed.GetTracker()
	timer := time.NewTimer(idleInterval)
	defer timer.Stop()
	pending := change.Segment{From: position, Through: position}
	var keepAliveAt, scanAt, tickAt time.Time
	var sentPeriod freshness.Moment
	for ctx.Err() == nil {
		// A feed that was replaced or withdrawn stops being served.
		if feed, err := s.FindFeed(&s.request); err != nil || feed.GetTracker() != tracker {
			return errors.Join(err, fmt.Errorf("dataset=%q is no longer served", s.request.Dataset))
		}
		progress, progressChanged := tracker.Watch()
		hasAdvanced := progress.Position > pending.Through
		requested, demandChanged := s.demand.Watch()
		isDemanded := requested.IsOpenAt(pending.From)
		if isDemanded {
			tracker.RequestPosition(requested.Index)
			tickAt = scanAt
		}
		// Waiting before a frame, and not after one, spares a stream with few changes a wakeup.
		if hasAdvanced && time.Now().Before(tickAt) {
			waitForEvent(ctx, timer, tickAt, nil, demandChanged)
			continue
		}
		if err := s.extendSegment(&pending, progress.Position); err != nil {
			return err
		}
		isBehind, hasChanges := pending.Through < progress.Position, len(pending.Changes) > 0
		// Periods of the watermark's own time, unlike a timer, pass on at once what upstream has already paced.
		period := progress.Newest.Moment / freshness.Moment(idleInterval)
		switch {
		case isBehind || hasChanges || isDemanded && pending.Through > pending.From || period != sentPeriod || !time.Now().Before(keepAliveAt):
			if err := s.sendUpdate(ctx, pending, progress.Newest, isBehind); err != nil {
				return err
			}
			pending = change.Segment{From: pending.Through, Through: pending.Through, Changes: pending.Changes[:0]}
			sentPeriod, keepAliveAt = period, time.Now().Add(idleInterval).Add(idleInterval/4)
		case !hasAdvanced:
			waitForEvent(ctx, timer, keepAliveAt, progressChanged, demandChanged)
		}
		if hasAdvanced && !isBehind {
			scanAt = time.Now().Add(watch.ComputeTickDelay(s.nodeName, frameInterval))
			if tickAt = scanAt; hasChanges {
				tickAt = time.Now().Add(watch.ComputeTickDelay(s.nodeName, computeTickInterval(s.subscriberCount.Load(), s.request.Budget)))
			}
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

// extendSegment adds the selected changes that follow segment, up to about target.
func (s *publication) extendSegment(segment *change.Segment, target freshness.CommitIndex) error {
	if segment.Through >= target {
		return nil
	}
	scannedBytes, start := 0, segment.Through
	err := s.feed.ReadChanges(start, func(stored change.Segment) bool {
		segment.Changes = s.request.Filter.AppendMatches(segment.Changes, stored.Changes, segment.Through)
		segment.Through = stored.Through
		scannedBytes += len(stored.Changes)
		return stored.Through < target && len(segment.Changes) < targetFrameBytes && scannedBytes < maxScanBytes
	})
	if err == nil && segment.Through == start {
		return fmt.Errorf("change log ends at index=%d, below position=%d", start, target)
	}
	// A power loss can leave a gap inside the log. The subscriber must reach it, because only a
	// subscription that starts at the gap gets a reset.
	if segment.Through > start && errors.Is(err, change.ErrTruncated) {
		return nil
	}
	return err
}

func (s *publication) sendUpdate(ctx context.Context, segment change.Segment, watermark freshness.Watermark, isBulk bool) error {
	// The probe and the watermark are loaded before the one clock reading that measures both.
	probe := s.probe.Load()
	now := s.clock.Now()
	frame := update{segment: segment, watermarkIndex: watermark.Index, watermarkID: watermark.ID, echo: freshness.Echo{
		ProbeSentAt: probe.sentAt,
		Held:        max(0, now.Sub(probe.receivedAt)),
		Age:         watermark.Moment.ComputeAge(now),
		Elapsed:     max(0, now.Sub(s.acceptedAt)),
	}}
	if negativecontrol.IsEnabled(negativecontrol.AgeFromWallClock) {
		frame.echo.ProbeSentAt = clock.Time(s.clock.ReadWallTime().UnixNano())
	}
	s.buffer = frame.appendTo(s.buffer[:0])
	return s.sendFrame(ctx, kindUpdate, s.buffer, isBulk)
}
