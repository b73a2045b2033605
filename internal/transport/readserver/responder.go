// Package readserver answers the Read calls of a connection from a lookup.Reader.
package readserver

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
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
// their memory accesses, and one FillMissing. One that is still pending then continues on its own.
func ServeReads(ctx context.Context, conn *wire.Conn, nodeClock clock.Clock, reader lookup.Reader, handleOther func(wire.Call)) {
	ServeSessionReads(ctx, conn, nodeClock, reader, nil, handleOther)
}

// ServeSessionReads is ServeReads for requests that may carry write floors, unless raiseFloors is nil.
func ServeSessionReads(ctx context.Context, conn *wire.Conn, nodeClock clock.Clock, reader lookup.Reader, raiseFloors lookup.FloorRaiser, handleOther func(wire.Call)) {
	r := &responder{clock: nodeClock, reader: reader, raiseFloors: raiseFloors, pendingGroups: make(chan *callGroup)}
	r.filler, _ = reader.(lookup.Filler)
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
	filler      lookup.Filler
	raiseFloors lookup.FloorRaiser
	// group gathers calls. It is nil without any.
	group *callGroup

	// pendingGroups reaches only a worker that is idle.
	pendingGroups                 chan *callGroup
	pendingCount, idleWorkerCount atomic.Int32
	workers                       sync.WaitGroup
}

// callGroup holds unanswered calls that have the same options.
type callGroup struct {
	batch      lookup.Batch
	calls      []groupedCall
	receivedAt clock.Time
	// needsFill selects FillMissing. Otherwise a pending group has one call, for ReadPending.
	needsFill bool
}

// groupedCall is a call whose keys are those of the batch from start up to end.
type groupedCall struct {
	wire.Call
	start, end int
}

var callGroupPool = sync.Pool{New: func() any { return new(callGroup) }}

func newCallGroup(header lookup.RequestHeader) *callGroup {
	g := callGroupPool.Get().(*callGroup)
	g.batch.Reset()
	g.batch.SetHeader(header)
	return g
}

func (g *callGroup) release() {
	clear(g.calls)
	g.calls, g.needsFill = g.calls[:0], false
	callGroupPool.Put(g)
}

func (r *responder) addCall(call wire.Call) {
	decoder := codec.NewDecoder(call.Payload)
	header, keyCount := lookup.ReadRequestHeader(&decoder)
	if r.group != nil && (header != r.group.batch.GetHeader() || len(r.group.batch.Items)+keyCount > maxGroupKeys) {
		r.answerGroup()
	}
	if r.group == nil {
		r.group = newCallGroup(header)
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
	r.group.calls = append(r.group.calls, groupedCall{Call: call, start: start, end: len(batch.Items)})
}

func (r *responder) answerGroup() {
	g := r.group
	if r.group = nil; g == nil {
		return
	}
	if isComplete := r.reader.ReadResident(&g.batch); (g.reopenOversizeItems() || !isComplete) && r.pendingCount.Load() >= maxPendingCalls {
		g.batch.RefusePending("overloaded: too many reads of this connection are waiting")
	}
	g.receivedAt = r.clock.Now()
	if g.replyToCompleteCalls(g.receivedAt, true); len(g.calls) == 0 {
		g.release()
		return
	}
	r.pendingCount.Add(int32(len(g.calls)))
	if g.needsFill = r.filler != nil && len(g.calls) > 1; !g.needsFill {
		r.splitCalls(g)
		g.release()
		return
	}
	for _, call := range g.calls {
		for i := call.start; i < call.end; i++ {
			if item := &g.batch.Items[i]; item.State == lookup.StatePending {
				item.Key = g.batch.CopyBytes(item.Key)
			} else {
				// The key aliases the connection's buffer, and no lookup.Reader needs that of a finished item.
				item.Key = nil
			}
		}
	}
	r.startWorker(g)
}

// reopenOversizeItems makes refused items pending again if the group, and perhaps none of its calls,
// has reached keyspace.MaxReadBytes.
func (g *callGroup) reopenOversizeItems() (isOversize bool) {
	valueBytes := 0
	for i := 0; i < len(g.batch.Items) && len(g.calls) > 1; i++ {
		item := &g.batch.Items[i]
		if item.State == lookup.StateRefused && valueBytes > keyspace.MaxReadBytes-keyspace.MaxValueBytes {
			item.Answer, isOversize = lookup.Answer{}, true
		}
		valueBytes += len(item.Value)
	}
	return isOversize
}

func hasPendingItem(items []lookup.Item) bool {
	for i := range items {
		if items[i].State == lookup.StatePending {
			return true
		}
	}
	return false
}

// replyToCompleteCalls answers and removes the calls without a pending item, and returns their number.
func (g *callGroup) replyToCompleteCalls(now clock.Time, isInline bool) (replyCount int32) {
	g.calls = slices.DeleteFunc(g.calls, func(call groupedCall) bool {
		items := g.batch.Items[call.start:call.end]
		if hasPendingItem(items) {
			return false
		}
		encode := func(buffer []byte) []byte { return lookup.AppendAnswers(buffer, items, now, now.Sub(g.receivedAt)) }
		if replyCount++; isInline {
			call.ReplyInline(encode)
		} else {
			call.Reply(encode)
		}
		return true
	})
	return replyCount
}

// splitCalls gives each call that waits for more than a fill a batch and a worker of its own, and removes it from g.
func (r *responder) splitCalls(g *callGroup) {
	g.calls = slices.DeleteFunc(g.calls, func(call groupedCall) bool {
		items := g.batch.Items[call.start:call.end]
		if awaitsOnlyFills(items) {
			return false
		}
		single := newCallGroup(g.batch.GetHeader())
		single.receivedAt, single.calls = g.receivedAt, append(single.calls, groupedCall{Call: call.Call, end: len(items)})
		batch := &single.batch
		batch.Items = append(batch.Items, items...)
		batch.RetainKeys()
		for i := range batch.Items {
			item := &batch.Items[i]
			if item.IsFilling = false; item.Found {
				item.Value = batch.CopyBytes(item.Value)
			}
		}
		r.startWorker(single)
		return true
	})
}

func awaitsOnlyFills(items []lookup.Item) bool {
	for i := range items {
		if items[i].State == lookup.StatePending && !items[i].IsFilling {
			return false
		}
	}
	return true
}

func (r *responder) startWorker(g *callGroup) {
	select {
	case r.pendingGroups <- g:
	default:
		r.workers.Go(func() { r.runWorker(g) })
	}
}

func (r *responder) runWorker(g *callGroup) {
	// Reads wait on this context, and would contend for its lock if all workers shared it.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	reply := func() { r.pendingCount.Add(-g.replyToCompleteCalls(r.clock.Now(), false)) }
	replyAndSplit := func() {
		reply()
		r.splitCalls(g)
	}
	for g != nil {
		if g.needsFill {
			r.filler.FillMissing(ctx, &g.batch, replyAndSplit)
			replyAndSplit()
		} else {
			r.reader.ReadPending(ctx, &g.batch)
			reply()
		}
		g.release()
		if g = nil; r.idleWorkerCount.Add(1) <= maxIdleWorkers {
			select {
			case g = <-r.pendingGroups:
			case <-ctx.Done():
			}
		}
		r.idleWorkerCount.Add(-1)
	}
}
