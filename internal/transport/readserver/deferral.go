package readserver

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// deferredCallBytes is about the memory of a deferred call without its payload.
const deferredCallBytes = 256

// decideCall looks at the keys of call only if some reads are late.
func (c *connection) decideCall(call *wire.Call, delay time.Duration) admission.Decision {
	if c.Admission.IsPunctual(delay) {
		return admission.DecisionServe
	}
	finder := lookup.RankFinder{FindTableRank: c.FindShedRank}
	finder.AddRequest(call.Payload)
	return c.Admission.AdmitRead(delay, finder.Rank, call.Method == wire.MethodHedge)
}

// shedMiss refuses items, which are one call with admission.DecisionServeHits.
func (c *connection) shedMiss(items []lookup.Item) {
	lookup.RefuseRequest(items, lookup.CodeOverloaded, admission.RefusalReason)
	c.Admission.RecordShedMiss()
}

// deferCall gathers late calls into groups of about groupKeyLimit.
func (r *responder) deferCall(call wire.Call, keyCount int) {
	if len(r.lateCalls) > 0 && (r.lateKeyCount >= r.groupKeyLimit || call.Method != r.lateCalls[0].Method) {
		r.deferLateCalls()
	}
	call.Payload, call.IsDeferred = slices.Clone(call.Payload), true
	r.lateCalls, r.lateKeyCount = append(r.lateCalls, call), r.lateKeyCount+keyCount
}

func (r *responder) deferLateCalls() {
	calls := r.lateCalls
	if len(calls) == 0 {
		return
	}
	r.lateCalls, r.lateKeyCount = nil, 0
	reads := &admission.DeferredReads{ReadCount: len(calls), AreHedges: calls[0].Method == wire.MethodHedge}
	for i := range calls {
		reads.ByteCount += deferredCallBytes + len(calls[i].Payload)
	}
	reads.Finish = func(isAdmitted bool) { r.finishDeferredCalls(calls, isAdmitted) }
	r.workers.Add(1)
	r.Admission.DeferReads(reads)
}

// finishDeferredCalls runs beside the goroutine of the connection, and never waits for the socket.
func (c *connection) finishDeferredCalls(calls []wire.Call, isAdmitted bool) {
	defer c.workers.Done()
	if c.ctx.Err() != nil {
		return
	}
	r, decision := &responder{connection: c, groupStartedAt: time.Now(), groupKeyLimit: maxGroupKeys, isCorked: true}, admission.DecisionRefuse
	if isAdmitted {
		decision = admission.DecisionServe
	}
	c.conn.Cork()
	defer c.conn.Uncork()
	for _, call := range calls {
		r.addCall(call, decision)
	}
	r.endGroup()
}
