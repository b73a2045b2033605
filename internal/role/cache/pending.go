package cache

import (
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// maxTaskCount is how many keys of one read are fetched at once. It bounds the values that are in
// memory before the read is found to exceed keyspace.MaxReadBytes.
const maxTaskCount = 1024

// pendingRead takes the keys of one batch through their steps, in rounds. It is reused.
type pendingRead struct {
	*readState
	cache     *Cache
	startedAt time.Time
	// ctx gets the deadline of lookup.MaxDuration only after the first round, which most reads end with.
	// The timeouts of one round's steps are well below it.
	ctx       context.Context
	cancel    context.CancelFunc
	hasWaited bool

	tasks []keyTask
	// requests and waits are the work of the current round.
	requests []leaseRequest
	waits    []floorWait
}

// ReadPending implements lookup.Reader.
func (c *Cache) ReadPending(ctx context.Context, batch *lookup.Batch) {
	p := c.pendingReads.Get().(*pendingRead)
	p.readState, p.ctx, p.startedAt = c.beginRead(batch), ctx, time.Now()
	defer p.release()
	var foreignItems []*lookup.Item
	var keyWithoutToken []byte
	holdsAllSlots := p.layout.self.Slots == keyspace.AllSlots
	for i := range batch.Items {
		switch item := &batch.Items[i]; {
		case item.State != lookup.StatePending:
			if p.valueBytes += len(item.Value); item.State == lookup.StateRefused && item.Code == lookup.CodeNoToken {
				keyWithoutToken = item.Key
			}
		case holdsAllSlots || p.layout.holdsKey(item.Key):
			p.tasks = append(p.tasks, keyTask{item: item, hash: entrytable.ComputeHash(item.Key)})
		default:
			foreignItems = append(foreignItems, item)
		}
	}
	if keyWithoutToken != nil {
		p.skipEscalations(p.tasks, keyWithoutToken)
	}
	waitForForwarded := p.forwardItems(ctx, foreignItems)
	for open := range slices.Chunk(p.tasks, maxTaskCount) {
		for p.runRound(&open) {
			p.now = c.env.Clock.Now()
		}
	}
	waitForForwarded()
	for _, item := range foreignItems {
		p.countValue(item)
	}
}

func (p *pendingRead) release() {
	if p.cancel != nil {
		p.cancel()
	}
	c := p.cache
	c.endRead(p.readState)
	clear(p.tasks)
	*p = pendingRead{cache: c, tasks: p.tasks[:0], requests: p.requests, waits: p.waits}
	c.pendingReads.Put(p)
}

// runRound takes one step for each task, keeps those that are still open, and reports whether there are any.
func (p *pendingRead) runRound(tasks *[]keyTask) bool {
	p.endPass()
	open := (*tasks)[:0]
	for _, task := range *tasks {
		// Lease requests point at the task, so it moves to its final position first.
		if open = append(open, task); !p.planStep(&open[len(open)-1]) {
			p.countValue(task.item)
			open = open[:len(open)-1]
		}
	}
	if *tasks = open; len(open) == 0 {
		return false
	}
	if p.hasWaited && p.cancel == nil {
		p.ctx, p.cancel = context.WithDeadline(p.ctx, p.startedAt.Add(lookup.MaxDuration))
	}
	p.layout.store.acquireLeases(p.requests)
	for i := range p.waits {
		p.waits[i].waitForPosition(p.ctx, p.startedAt)
	}
	if refused := p.waitForLeases(false); refused != nil {
		p.reactToRefusal(open, refused)
	}
	p.waitForLeases(true)
	clear(p.requests)
	clear(p.waits)
	p.requests, p.waits, p.hasWaited = p.requests[:0], p.waits[:0], true
	return true
}

// waitForLeases waits for the read's own leases or for those that it has joined. It returns a task
// whose escalation failed, or nil.
func (p *pendingRead) waitForLeases(isJoined bool) (refused *keyTask) {
	var completed *fetchCall
	for i := range p.requests {
		task := p.requests[i].task
		if task.isJoined != isJoined || task.lease == nil || task.lease.call == nil {
			continue
		}
		if task.lease.call != completed {
			select {
			case <-task.lease.call.done:
				completed = task.lease.call
			case <-p.ctx.Done():
				task.lease = nil
				continue
			}
		}
		if task.lease.failure != "" && completed.isEscalation() {
			refused = task
		}
	}
	return refused
}

// planStep improves the task's answer from the last step's outcome, and reports whether it has a next step.
func (p *pendingRead) planStep(task *keyTask) bool {
	item := task.item
	state := p.findTableState(item)
	if state == nil {
		return false
	}
	if p.valueBytes > keyspace.MaxReadBytes {
		item.Refuse(oversizeReason)
		return false
	}
	// A key that its fetch has answered is not looked up again, which would count as a second read of it.
	if task.lease != nil {
		task.applyLease(state)
	}
	if !state.isComplete(item) {
		task.hasValue = p.readEntry(state, item, task.hash)
	}
	if state.isComplete(item) {
		return false
	}
	next := stepFinish
	if err := p.ctx.Err(); err != nil {
		task.cause = err.Error()
	} else {
		next = p.selectStep(state, task)
	}
	if task.takenSteps |= 1 << next; next == stepWaitLonger || next == stepWaitForRecovery {
		// The entry can be evicted, or a window can open, during a long wait.
		task.takenSteps &^= 1 << fetchFill
	}
	switch next {
	case stepFinish:
		p.applyPolicy(state, task)
		return false
	case stepWaitBriefly:
		p.addWait(state, item.Floor, briefWait)
	case stepWaitLonger:
		p.addWait(state, item.Floor, longerWait)
	case stepWaitForRecovery:
		p.addWait(state, item.Floor, recoveryWait)
	default:
		p.addRequest(state, task, fetchKind(next))
	}
	return true
}

func (p *pendingRead) addWait(state *tableState, floor freshness.CommitIndex, limits floorWaitLimits) {
	for i := range p.waits {
		if wait := &p.waits[i]; wait.route == state.route && wait.limits == limits {
			wait.floor = max(wait.floor, floor)
			return
		}
	}
	p.waits = append(p.waits, floorWait{route: state.route, floor: floor, maxAge: state.targetAge, limits: limits})
}

func (p *pendingRead) addRequest(state *tableState, task *keyTask, kind fetchKind) {
	request := leaseRequest{task: task, dataset: state.route.dataset, floor: task.item.Floor, options: fetchOptions{kind: kind}}
	leading := state.getLeadingProgress()
	isBelowFloor, isLeadingOnTarget := task.item.Floor > leading.Position, state.isOnTarget(leading.Newest.Moment)
	// A key that a window knows only by its hash is fetched for the floor too, if the stream is young enough.
	request.isForFloor = kind != fetchFill &&
		(isBelowFloor && isLeadingOnTarget || task.item.Floor > state.progress.Position && state.isOnTarget(state.progress.Newest.Moment))
	switch kind {
	case fetchFill:
		// A floor would make the upstream hold every key of the call. The stream extends the answer instead.
		request.floor = 0
	case fetchRefill, fetchInputs:
		request.options.maxAge = state.targetAge
		if kind == fetchRefill && !task.hasValue && !isBelowFloor && isLeadingOnTarget {
			// The stream and its window renew any answer at or after the stream's position.
			request.floor, request.options.maxAge = state.progress.Position, anyKnownAge
		} else if state.window != nil {
			request.floor = max(request.floor, state.progress.Position)
		}
	case fetchFromOwner:
		request.options.budget, request.options.owner = p.batch.Budget, task.owner
	case fetchFromSource:
		request.options.budget, request.counters = state.limits.Budget, state.route.counters
	}
	p.requests = append(p.requests, request)
}

// applyLease checks the result of the task's lease against its own floor and budget.
func (t *keyTask) applyLease(state *tableState) {
	result := t.lease
	t.lease = nil
	if result.failure != "" {
		t.cause, t.isOverloaded = result.failure, result.failure == overloadCause
	} else {
		leaseState := tableState{route: state.route, now: state.now, limits: state.limits, targetAge: state.targetAge}
		leaseState.setCoverage(result.coverage)
		leaseState.answerItem(t.item, &result.entry)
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
