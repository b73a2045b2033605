// Package readserver answers the Read calls of a connection from a lookup.Reader.
package readserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// maxPendingCalls bounds the calls of one connection that wait for an upstream or a disk.
	maxPendingCalls = 4096
	// maxIdleWorkers bounds the goroutines that a connection keeps, with their grown stacks.
	maxIdleWorkers = 64
	// maxGroupKeys bounds a batch of several calls, so that it stays in the processor's cache.
	maxGroupKeys = 256
)

// ServeReads serves the calls of conn until it closes: wire.MethodRead from reader, unless that is nil,
// and every other through handleOther. Reads that arrive together share one ReadResident, which overlaps
// their memory accesses. One that is still pending then continues on its own.
func ServeReads(ctx context.Context, conn *wire.Conn, nodeClock clock.Clock, reader lookup.Reader, handleOther func(wire.Call)) {
	ServeSessionReads(ctx, conn, nodeClock, reader, nil, handleOther)
}

// ServeSessionReads is ServeReads for requests that may carry write floors, unless raiseFloors is nil.
func ServeSessionReads(ctx context.Context, conn *wire.Conn, nodeClock clock.Clock, reader lookup.Reader, raiseFloors lookup.FloorRaiser, handleOther func(wire.Call)) {
	r := &responder{clock: nodeClock, reader: reader, raiseFloors: raiseFloors, replyMemory: conn.GetReplyMemory(), pendingCalls: make(chan *pendingCall)}
	r.asyncReader, _ = reader.(lookup.AsyncReader)
	defer r.workers.Wait()
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	wire.ServeCallGroups(conn, func(call wire.Call) {
		if call.Method == wire.MethodRead && reader != nil {
			r.addCall(call)
		} else {
			handleOther(call)
		}
	}, r.answerGroup)
}

// responder answers the reads of one connection.
type responder struct {
	ctx         context.Context
	clock       clock.Clock
	reader      lookup.Reader
	asyncReader lookup.AsyncReader
	raiseFloors lookup.FloorRaiser
	replyMemory *memory.Budget
	// group gathers calls. It is nil without any.
	group *callGroup

	// pendingCalls reaches only a worker that is idle.
	pendingCalls                  chan *pendingCall
	pendingCount, idleWorkerCount atomic.Int32
	workers                       sync.WaitGroup
}

// callGroup holds unanswered calls that have the same options.
type callGroup struct {
	batch lookup.Batch
	calls []groupedCall
}

// groupedCall is a call whose keys are those of the batch from start up to end.
type groupedCall struct {
	wire.Call
	start, end int
	timeout    time.Duration
}

var callGroupPool = sync.Pool{New: func() any { return new(callGroup) }}

func newCallGroup(header lookup.RequestHeader) *callGroup {
	g := callGroupPool.Get().(*callGroup)
	g.batch.SetHeader(header)
	return g
}

func (g *callGroup) release() {
	g.batch.Reset()
	clear(g.calls)
	g.calls = g.calls[:0]
	callGroupPool.Put(g)
}

func (r *responder) addCall(call wire.Call) {
	decoder := codec.NewDecoder(call.Payload)
	header, keyCount := lookup.ReadRequestHeader(&decoder)
	timeout := header.Timeout
	if header.Timeout = 0; r.group != nil && (header != r.group.batch.GetHeader() || len(r.group.batch.Items)+keyCount > maxGroupKeys) {
		r.answerGroup()
	}
	if r.group == nil {
		r.group = newCallGroup(header)
		r.group.batch.Memory.Budget = r.replyMemory
	}
	batch := &r.group.batch
	start := len(batch.Items)
	if batch.ReadKeys(&decoder, keyCount); r.raiseFloors != nil {
		lookup.ReadWriteFloors(&decoder, batch.Items[start:], r.raiseFloors)
	}
	if err := decoder.Finish(); err != nil {
		batch.Items = batch.Items[:start]
		call.Fail(err)
		return
	}
	batch.EndRequest()
	r.group.calls = append(r.group.calls, groupedCall{Call: call, start: start, end: len(batch.Items), timeout: timeout})
}

func (r *responder) answerGroup() {
	g := r.group
	if r.group = nil; g == nil {
		return
	}
	r.reader.ReadResident(&g.batch)
	g.reopenOversizeItems()
	now := r.clock.Now()
	for _, call := range g.calls {
		items := g.batch.Items[call.start:call.end]
		if !lookup.HasPendingItem(items) || !r.startPendingCall(g, call, now) {
			call.ReplyInline(func(buffer []byte) []byte { return lookup.AppendAnswers(buffer, items, now, 0) })
		}
	}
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
