package readserver

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// deferredCallBytes is about the memory of a deferred call without its payload.
const deferredCallBytes = 256

// decideCall looks at the keys of call only if some reads are late.
func (c *connection) decideCall(call *wire.Call, delay time.Duration, isFirst bool) (admission.Decision, lookup.ShedRank) {
	if c.Admission.IsPunctual(delay) {
		return admission.DecisionServe, 0
	}
	finder := lookup.RankFinder{FindTableRank: c.FindShedRank}
	if keyCount := finder.AddRequest(call.Payload); keyCount == 0 {
		// It is a probe of the node's state.
		return admission.DecisionServe, 0
	}
	if isFirst && call.Method != wire.MethodHedge {
		return c.Admission.AdmitFirstRead(delay, finder.Rank), finder.Rank
	}
	return c.Admission.AdmitRead(delay, finder.Rank, call.Method == wire.MethodHedge), finder.Rank
}

// shedMiss refuses items, which are one call with admission.DecisionServeHits.
func (c *connection) shedMiss(items []lookup.Item) {
	lookup.RefuseRequest(items, lookup.CodeOverloaded, admission.RefusalReason)
	c.Admission.RecordShedMiss()
}

// lateGroup holds calls of one method and rank that have yet to be passed to Admission.
type lateGroup struct {
	calls    []wire.Call
	rank     lookup.ShedRank
	keyCount int
}

// deferCall gathers late calls into groups of about groupKeyLimit.
func (r *responder) deferCall(call wire.Call, rank lookup.ShedRank) {
	i := slices.IndexFunc(r.lateGroups, func(g lateGroup) bool {
		return g.rank == rank && g.calls[0].Method == call.Method
	})
	if i < 0 {
		i, r.lateGroups = len(r.lateGroups), append(r.lateGroups, lateGroup{rank: rank})
	}
	decoder, group := codec.NewDecoder(call.Payload), &r.lateGroups[i]
	_, keyCount := lookup.ReadRequestHeader(&decoder)
	call.Payload, call.IsDeferred = slices.Clone(call.Payload), true
	group.calls, group.keyCount = append(group.calls, call), group.keyCount+keyCount
	if group.keyCount >= r.groupKeyLimit {
		r.deferGroup(group.calls, rank)
		r.lateGroups = slices.Delete(r.lateGroups, i, i+1)
	}
}

func (r *responder) deferLateCalls() {
	for _, group := range r.lateGroups {
		r.deferGroup(group.calls, group.rank)
	}
	r.lateGroups = nil
}

func (r *responder) deferGroup(calls []wire.Call, rank lookup.ShedRank) {
	reads := &admission.DeferredReads{ReadCount: len(calls), Rank: rank, AreHedges: calls[0].Method == wire.MethodHedge}
	for i := range calls {
		reads.ByteCount += deferredCallBytes + len(calls[i].Payload)
	}
	reads.Finish = func(isAdmitted bool) { r.finishDeferredCalls(calls, isAdmitted) }
	reads.Flush = r.conn.Uncork
	r.workers.Add(1)
	r.Admission.DeferReads(reads)
}

// finishDeferredCalls runs beside the goroutine of the connection, and never waits for the socket. It leaves
// the connection corked.
func (c *connection) finishDeferredCalls(calls []wire.Call, isAdmitted bool) {
	defer c.workers.Done()
	c.conn.Cork()
	if c.ctx.Err() != nil {
		return
	}
	r, decision := &responder{connection: c, groupStartedAt: time.Now(), groupKeyLimit: maxGroupKeys, isCorked: true}, admission.DecisionRefuse
	if isAdmitted {
		decision = admission.DecisionServe
	}
	for _, call := range calls {
		r.addCall(call, decision)
	}
	r.endGroup()
}
