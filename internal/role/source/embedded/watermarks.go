package embedded

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// After a failed confirmation, the next ones have freshness.PaceTight for retryDuration.
	retryDuration = time.Second
	// confirmationTimeout bounds the number of confirmations in progress.
	confirmationTimeout = 5 * time.Second
	maxUnappliedCount   = 256
)

// watermarkQueue holds each confirmed watermark back until its log index is applied.
type watermarkQueue struct {
	tracker *freshness.Tracker

	mutex        sync.Mutex
	appliedIndex uint64
	position     freshness.CommitIndex
	unapplied    []confirmation
}

// confirmation says that every write acknowledged before moment is in the log through logIndex.
type confirmation struct {
	logIndex uint64
	moment   freshness.Moment
}

func (q *watermarkQueue) addConfirmation(confirmed confirmation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unapplied = append(q.unapplied[:min(len(q.unapplied), maxUnappliedCount-1)], confirmed)
	q.publishProgress()
}

func (q *watermarkQueue) recordApplied(appliedIndex uint64, position freshness.CommitIndex) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appliedIndex, q.position = appliedIndex, position
	q.publishProgress()
}

func (q *watermarkQueue) publishProgress() {
	var newest freshness.Moment
	q.unapplied = slices.DeleteFunc(q.unapplied, func(confirmed confirmation) bool {
		if confirmed.logIndex > q.appliedIndex {
			return false
		}
		newest = max(newest, confirmed.moment)
		return true
	})
	q.tracker.IssueWatermark(q.position, newest)
}

// confirmWatermarks starts confirmations at the pace of the readers, without waiting for earlier ones.
func (d *Database) confirmWatermarks(ctx context.Context) error {
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	tracker := d.watermarks.tracker
	timer := time.NewTimer(0)
	defer timer.Stop()
	var history timeline
	for _, paceRaised := tracker.WatchPaceRaise(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-d.Failed():
			return d.GetFailure()
		case <-timer.C:
		case <-paceRaised:
		}
		_, paceRaised = tracker.WatchPaceRaise()
		interval := freshness.WatermarkInterval
		if tracker.GetPace(d.env.Clock.Now()) == freshness.PaceTight {
			interval = freshness.TightWatermarkInterval
		}
		timer.Reset(watch.ComputeTickDelay(d.env.Self.Name, interval))
		position := d.GetPosition()
		d.expireThrough.Store(uint64(history.addSample(position, d.env.Clock.Now())))
		confirmations.Go(func() { d.confirmWatermark(ctx) })
	}
}

func (d *Database) confirmWatermark(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	// The clock is read first: a write acknowledged before this reading is committed before the quorum answers.
	startedAt := d.env.Clock.Now()
	logIndex, err := d.node.ConfirmReadIndex(ctx)
	if err != nil {
		d.watermarks.tracker.RequestPace(freshness.PaceTight, d.env.Clock.Now(), retryDuration)
		return
	}
	d.latencies.recordConfirmation(d.env.Clock.Now().Sub(startedAt))
	d.watermarks.addConfirmation(confirmation{logIndex: logIndex, moment: freshness.NewMoment(startedAt)})
}
