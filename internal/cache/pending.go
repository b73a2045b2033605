package cache

import (
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/cache/entrytable"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/lookup"
	"github.com/betterfield/freshpath/internal/stream"
)

// maxTaskCount is how many keys of one read are fetched at once. It bounds the values that are in
// memory before the read is found to exceed keyspace.MaxReadBytes.
const maxTaskCount = 1024

// floorWaitLimits end a wait for a floor. maxSilence detects a stalled upstream, which sends a frame
// every few milliseconds while it is healthy and writes flow. maxDuration counts from the read's start.
type floorWaitLimits struct{ maxSilence, maxDuration time.Duration }

var (
	briefWait  = floorWaitLimits{maxSilence: 18 * time.Millisecond, maxDuration: 120 * time.Millisecond}
	longerWait = floorWaitLimits{maxSilence: 120 * time.Millisecond, maxDuration: 400 * time.Millisecond}
)

// floorWait is a position that a stream must reach.
type floorWait struct {
	tracker *stream.Tracker
	floor   freshness.CommitIndex
	limits  floorWaitLimits
}

// pendingRead takes the keys of one batch through their steps, in rounds.
type pendingRead struct {
	*readState
	cache     *Cache
	startedAt time.Time
	// requests and waits are the work of the current round.
	requests []leaseRequest
	waits    []floorWait
}

// ReadPending implements lookup.Reader.
func (c *Cache) ReadPending(ctx context.Context, batch *lookup.Batch) {
	ctx, cancel := context.WithTimeout(ctx, lookup.MaxDuration)
	defer cancel()
	p := pendingRead{readState: c.beginRead(batch), cache: c, startedAt: time.Now()}
	defer c.endRead(p.readState)
	var tasks []keyTask
	var foreignItems []*lookup.Item
	for i := range batch.Items {
		switch item := &batch.Items[i]; {
		case item.State != lookup.StatePending:
			p.valueBytes += len(item.Value)
		case p.layout.holdsKey(item.Key):
			tasks = append(tasks, keyTask{item: item, hash: entrytable.ComputeHash(item.Key)})
		default:
			foreignItems = append(foreignItems, item)
		}
	}
	waitForForwarded := p.forwardItems(ctx, foreignItems)
	for open := range slices.Chunk(tasks, maxTaskCount) {
		for len(open) > 0 {
			open = p.runRound(ctx, open)
		}
	}
	waitForForwarded()
	for _, item := range foreignItems {
		p.countValue(item)
	}
}

// runRound takes one step for each task, and returns those that are still open.
func (p *pendingRead) runRound(ctx context.Context, tasks []keyTask) []keyTask {
	p.endPass()
	p.now, p.requests, p.waits = p.cache.env.Clock.Now(), p.requests[:0], p.waits[:0]
	open := tasks[:0]
	for i := range tasks {
		// Lease requests point at the task, so it moves to its final position first.
		if open = append(open, tasks[i]); !p.planStep(ctx, &open[len(open)-1]) {
			p.countValue(open[len(open)-1].item)
			open = open[:len(open)-1]
		}
	}
	p.layout.store.acquireLeases(p.requests)
	for _, wait := range p.waits {
		wait.waitForPosition(ctx, p.startedAt)
	}
	for _, request := range p.requests {
		request.task.waitForLease(ctx)
	}
	return open
}

// planStep improves the task's answer from the last step's outcome, and reports whether it has a next step.
func (p *pendingRead) planStep(ctx context.Context, task *keyTask) bool {
	item := task.item
	state := p.findTableState(item)
	if state == nil {
		return false
	}
	if p.valueBytes > keyspace.MaxReadBytes {
		item.Refuse(oversizeReason)
		return false
	}
	// A fetched key is not looked up again, which would count as a second read of it.
	if task.lease != nil {
		task.applyLease(state)
	} else if p.readEntry(state, item, task.hash) {
		task.hasValue = true
	}
	if state.isComplete(item) {
		return false
	}
	next := stepFinish
	if err := ctx.Err(); err != nil {
		task.cause = err.Error()
	} else {
		next = p.selectStep(state, task)
	}
	task.takenSteps |= 1 << next
	switch next {
	case stepFinish:
		p.applyPolicy(state, task)
		return false
	case stepWaitBriefly:
		p.addWait(state, item.Floor, briefWait)
	case stepWaitLonger:
		p.addWait(state, item.Floor, longerWait)
	default:
		p.addRequest(state, task, fetchKind(next))
	}
	return true
}

func (p *pendingRead) addWait(state *tableState, floor freshness.CommitIndex, limits floorWaitLimits) {
	tracker, _ := state.getLeadingStream()
	for i := range p.waits {
		if p.waits[i].tracker == tracker {
			p.waits[i].floor = max(p.waits[i].floor, floor)
			return
		}
	}
	p.waits = append(p.waits, floorWait{tracker: tracker, floor: floor, limits: limits})
}

func (p *pendingRead) addRequest(state *tableState, task *keyTask, kind fetchKind) {
	request := leaseRequest{task: task, dataset: state.route.dataset, floor: task.item.Floor, options: fetchOptions{kind: kind}}
	switch kind {
	case fetchFill:
		// A floor would make the upstream hold every key of the call. The stream extends the answer instead.
		request.floor = 0
	case fetchRefill, fetchInputs:
		request.options.maxAge = state.targetAge
		if !task.hasValue && state.progress.ComputeAge(p.now) <= state.targetAge || state.window != nil {
			// The stream can renew any answer at or after its position.
			request.floor = max(request.floor, state.progress.Position)
		}
	case fetchFromOwner:
		request.options.budget, request.options.owner = p.batch.Budget, p.layout.findOwner(task.item.Key)
	case fetchFromSource:
		request.options.budget, request.counters = state.limits.Budget, state.route.counters
	}
	p.requests = append(p.requests, request)
}

func (w floorWait) waitForPosition(ctx context.Context, startedAt time.Time) {
	timer := time.NewTimer(w.limits.maxSilence)
	defer timer.Stop()
	for {
		progress, changed := w.tracker.Watch()
		remaining := w.limits.maxDuration - time.Since(startedAt)
		if progress.Position >= w.floor || remaining <= 0 {
			return
		}
		timer.Reset(min(w.limits.maxSilence, remaining))
		select {
		case <-changed:
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// waitForLease returns when the task's lease has its result, or else drops the lease.
func (t *keyTask) waitForLease(ctx context.Context) {
	if t.lease == nil || t.lease.call == nil {
		return
	}
	select {
	case <-t.lease.call.done:
	case <-ctx.Done():
		t.lease = nil
	}
}

// applyLease checks the result of the task's lease against its own floor and budget.
func (t *keyTask) applyLease(state *tableState) {
	result := t.lease
	t.lease = nil
	if result.failure != "" {
		t.cause = result.failure
	} else {
		leaseState := tableState{route: state.route, now: state.now, limits: state.limits, targetAge: state.targetAge}
		leaseState.setCoverage(result.coverage)
		leaseState.answerItem(t.item, &result.entry)
		t.hasValue = t.hasValue || result.coverage.generation != 0
	}
	switch {
	case result.call == nil || result.call.kind == fetchFill:
	case t.isJoined && (result.failure == "" || result.floor > t.item.Floor):
		// The lease was made for another floor or budget, or before this read began.
		t.takenSteps &^= 1 << result.call.kind
		t.needsOwnLease = true
	case result.call.kind == fetchFromOwner && !result.isOwnerUnreachable():
		t.takenSteps |= 1 << fetchFromSource
	}
}

// isOwnerUnreachable reports whether a fetch from the owner failed early enough to ask the source instead.
func (l *lease) isOwnerUnreachable() bool {
	return l.failure != "" && !isPolicyRefusal(l.failure) && !l.call.hasTimedOut
}
