package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// The other holders of a Part are asked once the first has failed, is unsuitable, or has taken holderHedgeDelay.
	holderHedgeDelay = 50 * time.Millisecond
	// After holderWaitDuration any answer is accepted, and holderTimeout ends the wait for one.
	holderWaitDuration = 250 * time.Millisecond
	holderTimeout      = statusTimeout * 3 / 4
)

// Part is a slot range with the replicas that hold all of it, the most preferred first.
type Part struct {
	Slots   keyspace.SlotRange
	Holders []topology.Node
}

// Merger lets a replica serve the slots of several shards. The rows and changes come from one replica of each Part,
// and the watermarks and the lineage from a local store (journal/merged-shards.md).
type Merger struct {
	Clock  clock.Clock
	Dialer Dialer
	// ListParts divides slots.
	ListParts func(slots keyspace.SlotRange) []Part
	// GetTightestBudget is as in Host.
	GetTightestBudget func() time.Duration
}

// LocalStore is any shard's store. Each has the status rows of all tables.
type LocalStore interface {
	Feed
	Get(key []byte) (value []byte, version freshness.CommitIndex, err error)
}

// PartialFeed is a result of PublisherOptions.FindFeed for a Request with AcceptsMerge, whose slots LocalStore lacks.
type PartialFeed struct {
	LocalStore
	Merger *Merger
}

// selectedPart is a Part with the holder that supplies it.
type selectedPart struct {
	Status
	slots  keyspace.SlotRange
	holder topology.Node
}

// selectParts accepts the first holder that can continue from request.From and passes isCurrent, and otherwise takes
// the best one.
func (m *Merger) selectParts(
	ctx context.Context, request Request, isCurrent func(Status) bool,
) ([]selectedPart, error) {
	parts := m.ListParts(request.Filter.Slots)
	selected := make([]selectedPart, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	for i, part := range parts {
		group.Go(func() (err error) {
			selected[i], err = m.selectHolder(ctx, part, request.narrowTo(part.Slots), isCurrent)
			return err
		})
	}
	return selected, group.Wait()
}

// narrowTo returns the request for the holder of one Part.
func (r *Request) narrowTo(slots keyspace.SlotRange) *Request {
	narrowed := &Request{Filter: r.Filter, From: r.From, NeedsEveryTick: r.NeedsEveryTick, Budget: r.Budget}
	narrowed.Filter.Slots = slots
	return narrowed
}

func (m *Merger) selectHolder(
	ctx context.Context, part Part, request *Request, isCurrent func(Status) bool,
) (best selectedPart, _ error) {
	ctx, cancel := context.WithTimeout(ctx, holderTimeout)
	defer cancel()
	type reply struct {
		selectedPart
		err error
	}
	replies, askedCount := make(chan reply, len(part.Holders)), 0
	askHolders := func(count int) {
		for ; askedCount < min(count, len(part.Holders)); askedCount++ {
			go func(holder topology.Node) {
				status, err := FetchStatus(ctx, m.Clock, m.Dialer.GetCaller(holder), request)
				replies <- reply{selectedPart{Status: status, slots: part.Slots, holder: holder}, err}
			}(part.Holders[askedCount])
		}
	}
	askHolders(1)
	hedged, waited := time.After(holderHedgeDelay), time.After(holderWaitDuration)
	var lastFailure error
	for replyCount := 0; replyCount < len(part.Holders) && (waited != nil || best.Position == 0); {
		select {
		case <-hedged:
		case <-waited:
			waited = nil
		case next := <-replies:
			replyCount, lastFailure = replyCount+1, cmp.Or(next.err, lastFailure)
			if next.Position > 0 && (next.HasLog || request.From == 0) && isCurrent(next.Status) {
				return next.selectedPart, nil
			} else if next.HasLog && !best.HasLog || next.HasLog == best.HasLog && next.Position > best.Position {
				best = next.selectedPart
			}
		}
		askHolders(len(part.Holders))
	}
	if best.Position == 0 {
		return best, errors.Join(fmt.Errorf("no replica has the data of slots=%s", part.Slots), lastFailure)
	}
	return best, nil
}

// isCurrent compares a holder with the local store, because in a source outage none is young.
func (f PartialFeed) isCurrent(status Status) bool {
	return status.Position >= f.GetTracker().Load().Position ||
		status.Moment.ComputeAge(f.Merger.Clock.Now()) <= ComputeLagThreshold(f.Merger.GetTightestBudget())
}

// fetchStatus returns the Status of the part that is furthest behind.
func (f PartialFeed) fetchStatus(ctx context.Context, request Request, local *freshness.Progress) (Status, error) {
	parts, err := f.Merger.selectParts(ctx, request, f.isCurrent)
	merged := Status{Position: local.Position, Moment: local.GetNominalMoment(), HasLog: f.hasLog(parts, request.From)}
	for _, part := range parts {
		merged.Position, merged.Moment = min(merged.Position, part.Position), min(merged.Moment, part.Moment)
	}
	return merged, err
}

func (f PartialFeed) hasLog(parts []selectedPart, position freshness.CommitIndex) bool {
	hasLog := position >= f.GetTracker().GetLineage().GetStart()
	for _, part := range parts {
		hasLog = hasLog && part.HasLog
	}
	return hasLog
}

// mergedFeed is the Feed of one subscription to a PartialFeed. It reads its log once, in order.
type mergedFeed struct {
	PartialFeed
	// ctx ends the streams of the parts.
	ctx     context.Context
	request Request
	parts   []selectedPart
	// log is nil until the first call of limitProgress.
	log *mergedLog
}

func (f PartialFeed) openFeed(ctx context.Context, request Request) (*mergedFeed, error) {
	parts, err := f.Merger.selectParts(ctx, request, f.isCurrent)
	return &mergedFeed{PartialFeed: f, ctx: ctx, request: request, parts: parts}, err
}

// ReadChanges implements Feed. Before limitProgress, it only tells whether the log reaches after.
func (f *mergedFeed) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	if f.log == nil {
		if after != f.request.From || !f.hasLog(f.parts, after) {
			return fmt.Errorf("%w: index=%d", change.ErrTruncated, after)
		}
		return nil
	}
	segment, err := f.log.takeSegment(after)
	if err == nil {
		visit(segment)
	}
	return err
}

// limitProgress returns the local progress as far as every part has delivered, for a subscription at position.
// changed is closed when that may have advanced.
func (s *publication) limitProgress(
	position freshness.CommitIndex,
) (_ *freshness.Progress, changed <-chan struct{}, err error) {
	if f := s.merged; f != nil && f.log == nil {
		if f.log, err = f.openLog(position); err != nil {
			return nil, nil, err
		}
	}
	progress, changed := s.tracker.Watch()
	if s.merged == nil {
		return progress, changed, nil
	}
	return s.merged.log.limitProgress(progress, changed)
}

// waitForHolder returns the position of the holder of part, once it has reached target or after localIndexTimeout.
func (m *Merger) waitForHolder(
	ctx context.Context, part selectedPart, target freshness.CommitIndex,
) (freshness.CommitIndex, error) {
	ctx, cancel := context.WithTimeout(ctx, localIndexTimeout+statusTimeout)
	defer cancel()
	for deadline := time.Now().Add(localIndexTimeout); ; {
		status, err := FetchStatus(ctx, m.Clock, m.Dialer.GetCaller(part.holder), new(Request).narrowTo(part.slots))
		if err != nil || status.Position >= target || time.Now().After(deadline) || !watch.Sleep(ctx, pollInterval) {
			return status.Position, err
		}
	}
}
