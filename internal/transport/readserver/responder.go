// Package readserver answers the Read calls of a connection from a lookup.Reader.
package readserver

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// maxPendingCalls bounds the calls of one connection that wait for an upstream or a disk. It must not
	// be reached while an upstream defers reads, or that would take the cache for a fixed set of callers.
	maxPendingCalls = 32768
	// maxIdleWorkers bounds the goroutines that a connection keeps, with their grown stacks.
	maxIdleWorkers = 64
	// maxGroupKeys bounds a batch of several calls, so that it stays in the processor's cache.
	maxGroupKeys = 256
	// The bound starts at minGroupKeys, and doubles only while groups are quick. A node would look silent during a slow one.
	minGroupKeys = 16
	// maxReplyHoldTime bounds how long replies wait for the later groups of the same input.
	maxReplyHoldTime = time.Millisecond
)

// Server holds what the connections of one service share.
type Server struct {
	Clock clock.Clock
	// ClockID, unless it is zero, adds a freshness.ClockReading to each reply with answers.
	ClockID   uint64
	Admission *admission.Controller
	// FindShedRank is a lookup.RankFinder.FindTableRank.
	FindShedRank func(tableName []byte) lookup.ShedRank
	// BindItems, unless it is nil, gets each request before the Reader does. Only then may one carry write floors.
	BindItems func([]lookup.Item, lookup.EncodedWriteFloors)
	// RecordReplies, unless it is nil, gets the replies whose ages are those at now. It must not block or retain them.
	RecordReplies func(replies []Reply, header *lookup.RequestHeader, now clock.Time)
}

// Reply describes a call that was looked up and answered.
type Reply struct {
	Items []lookup.Item
	// Latency counts from wire.Call.ArrivedAt.
	Latency time.Duration
}

// ServeReads serves the calls of conn until it closes: wire.MethodRead from reader, unless that is nil,
// and every other through handleOther. Reads that arrive together share one ReadResident, which overlaps
// their memory accesses. One that is still pending then continues on its own.
func (s Server) ServeReads(ctx context.Context, conn *wire.Conn, reader lookup.Reader, handleOther func(wire.Call)) {
	r := &responder{groupKeyLimit: minGroupKeys, connection: &connection{Server: s, conn: conn, reader: reader, replyMemory: conn.GetReplyMemory(), pendingCalls: make(chan *pendingCall)}}
	r.asyncReader, _ = reader.(lookup.AsyncReader)
	conn.AddWorkingSet(r, r.connection, s.BindItems, s.RecordReplies)
	defer r.workers.Wait()
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	wire.ServeCallGroups(conn, func(call wire.Call) {
		if (call.Method == wire.MethodRead || call.Method == wire.MethodHedge) && reader != nil {
			r.admitCall(call)
		} else {
			handleOther(call)
		}
	}, r.endGroup)
}

func (r *responder) endGroup() {
	r.deferLateCalls()
	r.answerGroup()
	if r.asyncReader != nil && r.pendingCount.Load() > 0 {
		r.conn.RunAfterRound((*fillTask)(r.connection))
	}
	r.isHolding, r.hasReceivedRead = false, false
}

// connection holds what the reads of one wire.Conn share.
type connection struct {
	Server
	conn        *wire.Conn
	ctx         context.Context
	reader      lookup.Reader
	asyncReader lookup.AsyncReader
	replyMemory *memory.Budget

	// pendingCalls reaches only a worker that is idle.
	pendingCalls                  chan *pendingCall
	pendingCount, idleWorkerCount atomic.Int32
	workers                       sync.WaitGroup
}

// fillTask lets the misses of several connections share a fill.
type fillTask connection

func (t *fillTask) RunTask() { t.asyncReader.SendFills() }

// responder answers reads of a connection on one goroutine.
type responder struct {
	*connection
	// group gathers calls. It is nil without any.
	group          *callGroup
	groupStartedAt time.Time
	groupKeyLimit  int
	// holdStartedAt is when the first unsent reply was queued, if isHolding.
	holdStartedAt time.Time
	isHolding     bool
	// isCorked says that the replies are written only at the end.
	isCorked bool
	// hasReceivedRead says that the present input has had a read.
	hasReceivedRead bool
	lateGroups      []lateGroup
}

// callGroup holds unanswered calls that have the same options.
type callGroup struct {
	batch lookup.Batch
	calls []groupedCall
	// replies is the scratch memory of answerGroup.
	replies []Reply
	// userCount counts the pending calls, which keep their items and values in batch, and the responder.
	userCount atomic.Int32
}

// groupedCall is a call whose keys are those of the batch from start up to end.
type groupedCall struct {
	wire.Call
	start, end int
	timeout    time.Duration
	// shedsMiss stands for admission.DecisionServeHits.
	shedsMiss bool
}

var callGroupPool = sync.Pool{New: func() any { return new(callGroup) }}

func newCallGroup(header lookup.RequestHeader) *callGroup {
	g := callGroupPool.Get().(*callGroup)
	g.batch.RequestHeader = header
	g.userCount.Store(1)
	return g
}

func (g *callGroup) release() {
	if g.userCount.Add(-1) > 0 {
		return
	}
	g.batch.Reset()
	clear(g.calls)
	g.calls = g.calls[:0]
	callGroupPool.Put(g)
}

func (r *responder) admitCall(call wire.Call) {
	if r.group == nil {
		r.groupStartedAt = time.Now()
	}
	decision, rank := r.decideCall(&call, r.groupStartedAt.Sub(call.ArrivedAt), !r.hasReceivedRead)
	if r.hasReceivedRead = true; decision == admission.DecisionDefer {
		r.deferCall(call, rank)
	} else {
		r.addCall(call, decision)
	}
}

func (r *responder) addCall(call wire.Call, decision admission.Decision) {
	decoder := codec.NewDecoder(call.Payload)
	header, keyCount := lookup.ReadRequestHeader(&decoder)
	if decision == admission.DecisionRefuse {
		r.refuseCall(call, keyCount, lookup.CodeOverloaded, admission.RefusalReason)
		return
	}
	timeout := cmp.Or(header.Timeout, lookup.MaxDuration) - r.groupStartedAt.Sub(call.ArrivedAt)
	if timeout <= 0 {
		r.refuseCall(call, keyCount, lookup.CodeDeadlineExceeded, "the timeout of the read ended while it waited in the node's queue")
		return
	}
	header.Timeout = 0
	if r.group != nil && (header != r.group.batch.RequestHeader || len(r.group.batch.Items)+keyCount > r.groupKeyLimit) {
		r.answerGroup()
		r.startNextGroup()
		r.flushHeldReplies(r.groupStartedAt)
	}
	if r.group == nil {
		r.group = newCallGroup(header)
		r.group.batch.Arena.Memory.Budget = r.replyMemory
	}
	batch := &r.group.batch
	start := len(batch.Items)
	batch.ReadKeys(&decoder, keyCount)
	var writeFloors lookup.EncodedWriteFloors
	if r.BindItems != nil {
		writeFloors = lookup.ReadWriteFloors(&decoder)
	}
	if err := decoder.Finish(); err != nil {
		batch.Items = batch.Items[:start]
		call.Fail(err)
		return
	}
	if r.BindItems != nil {
		r.BindItems(batch.Items[start:], writeFloors)
	}
	batch.EndRequest()
	r.group.calls = append(r.group.calls, groupedCall{
		Call: call, start: start, end: len(batch.Items), timeout: timeout, shedsMiss: decision == admission.DecisionServeHits,
	})
}

func (r *responder) startNextGroup() {
	now := time.Now()
	if now.Sub(r.groupStartedAt) < admission.TargetDelay {
		r.groupKeyLimit = min(2*r.groupKeyLimit, maxGroupKeys)
	} else {
		r.groupKeyLimit = max(r.groupKeyLimit/2, minGroupKeys)
	}
	r.groupStartedAt = now
}

func (r *responder) flushHeldReplies(now time.Time) {
	if !r.isHolding {
		r.holdStartedAt, r.isHolding = now, true
	} else if !r.isCorked && now.Sub(r.holdStartedAt) >= maxReplyHoldTime {
		r.holdStartedAt = now
		r.conn.FlushInline()
	}
}

func (r *responder) refuseCall(call wire.Call, keyCount int, code lookup.Code, reason string) {
	call.ReplyInline(func(buffer []byte) []byte {
		return lookup.AppendRefusal(buffer, keyCount, code, reason, r.Admission.GetState())
	})
}

func (r *responder) answerGroup() {
	g := r.group
	r.group = nil
	if g == nil {
		return
	}
	if !r.isCorked {
		g.batch.ArrivedAt = r.conn.GetInputTimestamp()
	}
	r.reader.ReadResident(&g.batch)
	g.reopenOversizeItems()
	now, header := r.Clock.Now(), lookup.ResponseHeader{NodeState: r.Admission.GetState()}
	header.Reading.ClockID, header.Reading.Time = r.ClockID, now
	var groupLatency time.Duration
	if r.RecordReplies != nil {
		groupLatency = time.Since(r.groupStartedAt)
		r.Admission.RecordLookups(len(g.calls), groupLatency)
	}
	for _, call := range g.calls {
		items := g.batch.Items[call.start:call.end]
		if call.shedsMiss && lookup.HasPendingItem(items) {
			r.shedMiss(items)
		}
		if !lookup.HasPendingItem(items) || !r.startPendingCall(g, call, now) {
			call.ReplyInline(func(buffer []byte) []byte {
				return lookup.AppendAnswers(g.batch.Arena.FitValues(buffer, items), items, now, header)
			})
			g.replies = append(g.replies, Reply{items, max(0, r.groupStartedAt.Sub(call.ArrivedAt)+groupLatency)})
		}
	}
	if r.RecordReplies != nil && len(g.replies) > 0 {
		r.RecordReplies(g.replies, &g.batch.RequestHeader, now)
	}
	clear(g.replies)
	g.replies = g.replies[:0]
	g.release()
}

// reopenOversizeItems makes refused items pending again if the group, and perhaps none of its calls,
// has reached keyspace.MaxReadBytes.
func (g *callGroup) reopenOversizeItems() {
	for i := 0; i < len(g.batch.Items) && len(g.calls) > 1; i++ {
		item := &g.batch.Items[i]
		if item.State == lookup.StateRefused && item.Code == lookup.CodeTooLarge {
			item.Answer = lookup.Answer{}
		}
	}
}
