package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// sampleDuration is how long a sample lasts, and emptySampleDuration one of some slots that have no row.
	sampleDuration      = 5 * time.Minute
	emptySampleDuration = 2 * time.Second
	// A sample that exceeds its memory within minSampleDuration is followed by one with fewer slots.
	minSampleDuration = time.Minute
	slotDivisor       = 8
	// The next snapshot of a table starts no sooner than snapshotSpacing times the duration of a complete one.
	snapshotSpacing = 20
	restartDelay    = 500 * time.Millisecond
	// sourceBudget is that of the subscriptions. It makes them leave a member that lags by about a quarter of it.
	sourceBudget = 2 * time.Second
)

// auditTable audits one range of slots after the other. Their size follows what fits in the table's share of memory.
func (a *audit) auditTable(ctx context.Context, table *config.Table) {
	if table.View != nil && table.View.Refusal != "" {
		a.recordSample(table, 0, "the view is refused: "+table.View.Refusal)
		return
	}
	slotCount, start, delay := keyspace.SlotCount, rand.IntN(keyspace.SlotCount), time.Duration(0)
	for watch.Sleep(ctx, delay) {
		start = start % keyspace.SlotCount / slotCount * slotCount
		s := a.newSample(table, keyspace.SlotRange{Start: keyspace.Slot(start), End: keyspace.Slot(start + slotCount)})
		loadDuration, err := a.runSample(ctx, s)
		elapsed := time.Since(cmp.Or(s.loadStartedAt, time.Now()))
		isTooLarge := errors.Is(err, errMemoryLimit) && elapsed < minSampleDuration+loadDuration
		start, delay = start+slotCount, max(restartDelay, snapshotSpacing*loadDuration-elapsed)
		switch {
		case ctx.Err() != nil:
		case isTooLarge && slotCount == 1:
			a.recordSample(table, 0, fmt.Sprintf("one slot needs over %d bytes: raise --max-memory", s.maxBytes))
			delay = max(minSampleDuration, snapshotSpacing*elapsed)
		case isTooLarge:
			slotCount = max(1, slotCount/slotDivisor)
			start += rand.IntN(keyspace.SlotCount)
		case err == nil && int(s.usedBytes.Load()) < s.maxBytes/4:
			slotCount = min(keyspace.SlotCount, 2*slotCount)
		}
	}
}

func (a *audit) newSample(table *config.Table, slots keyspace.SlotRange) *sample {
	return &sample{
		reference: newReference(table.IsOrdered()), table: table, slots: slots,
		maxBytes: a.MaxMemory / len(a.config.Tables), isPostgres: a.config.Postgres != nil, clock: a.clock,
		commits: &a.commits, tracker: freshness.NewTracker(0), loaded: make(chan struct{}),
	}
}

// runSample returns nil once s is due for replacement, or else the error that has ended it. loadDuration is zero
// unless its snapshot was complete.
func (a *audit) runSample(ctx context.Context, s *sample) (loadDuration time.Duration, err error) {
	sampleCtx, cancel := context.WithCancel(ctx)
	// The order spreads the tables over the members.
	sources := stream.NewCandidates(members.List(a.document.Topology))
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	follower := stream.NewFollower(stream.Host{
		Clock: a.clock, Dialer: a.verifier, HasSettings: func(freshness.SettingsVersion) bool { return true },
		ReportConflict: func(_ context.Context, point freshness.LineagePoint) { a.reportConflict(ctx, s, point) },
	}, stream.FollowerOptions{
		Request:        stream.Request{Filter: s.buildFilter(), Reset: stream.ResetToSnapshot},
		ListCandidates: func() []stream.Candidate { return sources },
		GetBudget:      func() time.Duration { return sourceBudget }, Sink: s, Tracker: s.tracker,
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { err = follower.Run(sampleCtx); cancel() })
	if a.waitUntilLoaded(sampleCtx, s, follower) {
		loadDuration = time.Since(s.loadStartedAt)
		a.recordSample(s.table, int(s.slots.End-s.slots.Start), s.incomparableCause)
		tasks.Go(func() { a.readSample(sampleCtx, s) })
		tasks.Go(func() { a.watchSample(sampleCtx, s) })
		tasks.Go(func() { a.compareWithSQL(sampleCtx, s) })
		a.waitUntilDue(sampleCtx, s, snapshotSpacing*loadDuration)
	}
	cancel()
	tasks.Wait()
	return loadDuration, err
}

func (a *audit) waitUntilLoaded(ctx context.Context, s *sample, follower *stream.Follower) bool {
	for {
		cause := cmp.Or(follower.DescribeFailure(), "it has not arrived yet")
		a.recordSample(s.table, 0, "waiting for a snapshot: "+cause)
		select {
		case <-s.loaded:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(time.Second):
		}
	}
}

// waitUntilDue keeps s during an outage of the source, in which it could not be replaced.
func (a *audit) waitUntilDue(ctx context.Context, s *sample, minDuration time.Duration) {
	for startedAt := time.Now(); ; {
		s.tracker.RequestPace(freshness.PaceRead, a.clock.Now(), 10*time.Second)
		if !watch.Sleep(ctx, time.Second) {
			return
		}
		duration := sampleDuration
		if keyCount, _ := s.getSize(); keyCount == 0 && s.slots != keyspace.AllSlots {
			duration = emptySampleDuration
		}
		isSourceCurrent := s.tracker.Load().ComputeAge(a.clock.Now()) < sourceBudget
		if isSourceCurrent && time.Since(startedAt) > max(duration, minDuration) {
			return
		}
	}
}

// reportConflict ends the audit, whose timeline can be that of a lost history.
func (a *audit) reportConflict(ctx context.Context, s *sample, point freshness.LineagePoint) {
	// The first point also stands for a member that has yet to reach the history of a declared loss or a new snapshot.
	if point.Index > s.tracker.GetLineage().GetStart() {
		a.conflict.Do(func() {
			a.reportViolation(ctx, s.table, Violation{Kind: KindHistory, AsOf: point.Index,
				Detail: "a source member has other commits than those that the source has published before"})
		})
	}
	a.endAudit()
}
