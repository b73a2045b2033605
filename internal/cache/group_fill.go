package cache

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/entrytable"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/lookup"
)

// maxGroupFillDuration bounds how long one slow upstream delays the reads that share a batch with its keys.
const maxGroupFillDuration = 10 * time.Millisecond

// FillMissing implements lookup.Filler. It takes only the first step of ReadPending, and only where
// that is a fill.
func (c *Cache) FillMissing(ctx context.Context, batch *lookup.Batch, onProgress func()) {
	p := c.pendingReads.Get().(*pendingRead)
	p.readState = c.beginRead(batch)
	defer p.release()
	p.planFills()
	defer func() {
		clear(p.requests)
		p.requests = p.requests[:0]
	}()
	p.layout.store.acquireLeases(p.requests)
	timeout := time.NewTimer(maxGroupFillDuration)
	defer timeout.Stop()
	// The base tables come first, so a slow view never delays them.
	for _, isView := range []bool{false, true} {
		if !p.waitForFills(ctx, isView, timeout.C) {
			return
		}
		onProgress()
	}
}

func (p *pendingRead) planFills() {
	holdsAllSlots := p.layout.self.Slots == keyspace.AllSlots
	for i := range p.batch.Items {
		item := &p.batch.Items[i]
		if item.State != lookup.StatePending {
			p.valueBytes += len(item.Value)
			continue
		}
		// A key that is off target or below its floor may be resident, and need another step.
		state, task := p.findTableState(item), keyTask{item: item}
		if state != nil && item.Floor <= state.progress.Position && state.isOnTarget(state.progress.Newest.Moment) &&
			(holdsAllSlots || p.layout.holdsKey(item.Key)) && p.selectStep(state, &task) == step(fetchFill) {
			task.hash = entrytable.ComputeHash(item.Key)
			p.tasks = append(p.tasks, task)
		}
	}
	for i := range p.tasks {
		p.addRequest(p.findTableState(p.tasks[i].item), &p.tasks[i], fetchFill)
	}
}

// waitForFills answers the keys of the views or of the base tables, and reports false if it gave up.
func (p *pendingRead) waitForFills(ctx context.Context, isView bool, timeout <-chan time.Time) bool {
	var completed *fetchCall
	for i := range p.requests {
		task := p.requests[i].task
		if isView != (p.requests[i].dataset.view != nil) {
			continue
		}
		if call := task.lease.call; call != nil && call != completed {
			select {
			case <-call.done:
				completed = call
			case <-timeout:
				return false
			case <-ctx.Done():
				return false
			}
		}
		state := p.findTableState(task.item)
		task.applyLease(state)
		if p.valueBytes += len(task.item.Value); !state.isComplete(task.item) || p.valueBytes > keyspace.MaxReadBytes {
			task.item.Answer = lookup.Answer{}
		}
	}
	return true
}
