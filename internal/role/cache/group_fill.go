package cache

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// maxGroupFillDuration is added to lookup.MaxDuration at worst. It is far above the delay of a busy
// upstream, because reads that leave their group cost several times as much and would prolong that delay.
const maxGroupFillDuration = 250 * time.Millisecond

// FillMissing implements lookup.Filler. It takes only the first step of ReadPending, and only where
// that is a fill.
func (c *Cache) FillMissing(ctx context.Context, batch *lookup.Batch, onProgress func()) {
	p := c.pendingReads.Get().(*pendingRead)
	p.readState = c.beginRead(batch)
	defer p.release()
	callEnded := make(chan struct{}, 1)
	p.planFills(callEnded)
	defer func() {
		for i := range p.tasks {
			p.tasks[i].item.IsFilling = false
		}
		clear(p.requests)
		p.requests = p.requests[:0]
	}()
	p.layout.store.acquireLeases(p.requests)
	timeout := time.NewTimer(maxGroupFillDuration)
	defer timeout.Stop()
	for p.applyEndedFills() {
		onProgress()
		select {
		case <-callEnded:
		case <-timeout.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (p *pendingRead) planFills(listener chan struct{}) {
	holdsAllSlots := p.layout.self.Slots == keyspace.AllSlots
	for i := range p.batch.Items {
		item := &p.batch.Items[i]
		if item.State != lookup.StatePending {
			p.valueBytes += len(item.Value)
			continue
		}
		// A key that is off target or below its floor may be resident, and need another step.
		state, task := p.findTableState(item), keyTask{item: item}
		if state != nil && item.Floor <= state.getLeadingProgress().Position && state.isOnTarget(state.getLeadingProgress().Newest.Moment) &&
			(holdsAllSlots || p.layout.holdsKey(item.Key)) && p.selectStep(state, &task) == step(fetchFill) {
			task.hash, item.IsFilling = entrytable.ComputeHash(item.Key), true
			p.tasks = append(p.tasks, task)
		}
	}
	for i := range p.tasks {
		p.addRequest(p.findTableState(p.tasks[i].item), &p.tasks[i], fetchFill)
		p.requests[i].listener = listener
	}
}

// applyEndedFills answers the keys whose fetch has ended, and reports whether any other is left.
func (p *pendingRead) applyEndedFills() (hasOpenFill bool) {
	var call *fetchCall
	hasEnded := true
	for i := range p.tasks {
		task := &p.tasks[i]
		if task.lease == nil {
			continue
		}
		if task.lease.call != call {
			call = task.lease.call
			hasEnded = call == nil || call.hasEnded()
		}
		if !hasEnded {
			hasOpenFill = true
			continue
		}
		state := p.findTableState(task.item)
		task.applyLease(state)
		if p.valueBytes += len(task.item.Value); !state.isComplete(task.item) || p.valueBytes > keyspace.MaxReadBytes {
			task.item.Answer = lookup.Answer{}
		}
		task.item.IsFilling = false
	}
	return hasOpenFill
}
