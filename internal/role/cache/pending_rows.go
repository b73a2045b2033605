package cache

import (
	"cmp"
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/threads"
)

const (
	// A worker checks the deadline after each stepWorkBytes, and passes its turn on after computationTurn.
	stepWorkBytes   = 32 << 10
	computationTurn = 50 * time.Millisecond
)

var computationTimeout = failure{lookup.CodeDeadlineExceeded, "the read's deadline passed before the row was computed"}

// startComputation answers the tasks, which are rows of a computed view. What exceeds maxInlineWorkBytes continues
// on a worker.
func (t *tableRead) startComputation() {
	p, view, r := t.parent, t.route.View, &t.rows
	t.load(p.layout, t.route, p.batch, p.startedAt)
	// Inputs that have to be escalated are all read at one index.
	isEscalated := !t.isOnTarget(t.progress.Newest.Moment) && !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots)
	for i := range t.tasks {
		if item := t.tasks[i].item; !t.route.applyViewRefusal(item) && (item.State == lookup.StatePending || isEscalated) {
			r.postponed = append(r.postponed, item)
		}
	}
	r.addPostponedRows(view, p.batch, keyspace.MaxBatchKeys)
	p.cache.startRead(p.layout, &r.inputs, p.startedAt, p.deadline, p.output, func() {
		p.inheritFloorWait(&r.inputs)
		r.admitRows(&t.arena)
		if r.computeRows(view, &t.arena, maxInlineWorkBytes, false); r.computedCount == len(r.rows) && len(r.postponed) == 0 {
			r.release()
			t.finish()
			return
		}
		// With an output, the values are valid only until this function returns.
		for i := 0; i < len(r.inputs.Items) && p.output != nil; i++ {
			r.inputs.Items[i].Value = r.inputs.Arena.CopyBytes(r.inputs.Items[i].Value)
		}
		p.cache.startWork(func() {
			p.finishRows(r, view, &t.arena)
			t.finish()
		})
	})
}

// admitRows lets arena take rows of about the size of the inputs, so that an overload does not discard the reads
// that already hold memory.
func (r *rowComputation) admitRows(arena *lookup.Arena) {
	inputBytes := r.inputs.Arena.GetValueBytes()
	arena.AdmittedBytes = arena.GetValueBytes() + inputBytes + min(inputBytes, memory.UnchargedBytes+inputBytes/8)
}

// finishRows blocks until it has visited the added rows of r, whose inputs are read, and then the postponed ones.
// It releases r. Rows from different batches of inputs can have different as-ofs, which the caller aligns.
func (p *pendingRead) finishRows(r *rowComputation, view *config.View, arena *lookup.Arena) {
	defer r.release()
	for {
		for r.computedCount < len(r.rows) {
			if !p.computeForTurn(r, view, arena) {
				p.refuseRows(r.rows[r.computedCount:], computationTimeout)
				p.refuseRows(r.postponed, computationTimeout)
				return
			}
		}
		finishedCount := 0
		for _, row := range r.rows {
			if row.State != lookup.StatePending {
				finishedCount++
			}
		}
		switch {
		case len(r.postponed) == 0:
			return
		case r.memoryRefusal.reason != "":
			p.refuseRows(r.postponed, r.memoryRefusal)
			return
		case finishedCount == 0 && len(r.rows) == 1:
			p.refuseRows(r.postponed, failure{lookup.CodeTooLarge, lookup.TooLargeReason})
			return
		}
		// Inputs beyond the limit of a batch would be fetched in vain.
		r.addPostponedRows(view, p.batch, cmp.Or(2*finishedCount, len(r.rows)/2))
		p.readNested(&r.inputs)
		r.admitRows(arena)
	}
}

// computeForTurn waits for a processor, and reports false if the read's deadline has passed.
func (p *pendingRead) computeForTurn(r *rowComputation, view *config.View, arena *lookup.Arena) bool {
	c := p.cache
	ctx, cancel := context.WithTimeout(c.ctx, p.deadline.Sub(c.env.Clock.Now()))
	defer cancel()
	if c.computations.Acquire(ctx, 1) != nil {
		return false
	}
	defer c.computations.Release(1)
	defer threads.ExpandIfSlow(time.Now())
	for endsAt := min(p.deadline, c.env.Clock.Now().Add(computationTurn)); r.computedCount < len(r.rows) && c.env.Clock.Now() < endsAt; {
		r.computeRows(view, arena, stepWorkBytes, true)
	}
	return true
}

func (p *pendingRead) refuseRows(rows []*lookup.Item, cause failure) {
	for _, row := range rows {
		row.RefuseWithCode(cause.code, cause.reason)
		p.countRefusal(row, lookup.CodeDeadlineExceeded)
	}
}
