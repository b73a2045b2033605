package lookup

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/codec"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/wire"
)

const (
	// maxPendingCalls bounds the calls of one connection that wait for an upstream or a disk.
	maxPendingCalls = 4096
	// maxIdleWorkers bounds the goroutines that a connection keeps, with their grown stacks.
	maxIdleWorkers = 256
	// maxGroupKeys bounds a batch of several calls, so that it stays in the processor's cache.
	maxGroupKeys = 128
)

// ServeReads serves the calls of conn until it closes: wire.MethodRead from reader, unless that is nil,
// and every other through handleOther. Reads that arrive together share one ReadResident, which overlaps
// their memory accesses. One that stays pending continues on its own and delays no other.
func ServeReads(ctx context.Context, conn *wire.Conn, nodeClock clock.Clock, reader Reader, handleOther func(wire.Call)) {
	r := &responder{ctx: ctx, clock: nodeClock, reader: reader, pendingCalls: make(chan *pendingCall)}
	defer r.workers.Wait()
	defer close(r.pendingCalls)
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
	ctx    context.Context
	clock  clock.Clock
	reader Reader

	// group holds the keys of calls, which all have header. It is nil without calls.
	group  *Batch
	header requestHeader
	calls  []groupedCall

	// pendingCalls reaches only a worker that is idle.
	pendingCalls                  chan *pendingCall
	pendingCount, idleWorkerCount atomic.Int32
	workers                       sync.WaitGroup
}

type groupedCall struct {
	wire.Call
	keyCount int
}

// pendingCall is a read that has to wait.
type pendingCall struct {
	call       wire.Call
	batch      Batch
	receivedAt clock.Time
}

var (
	groupPool       = sync.Pool{New: func() any { return new(Batch) }}
	pendingCallPool = sync.Pool{New: func() any { return new(pendingCall) }}
)

func (r *responder) addCall(call wire.Call) {
	decoder := codec.NewDecoder(call.Payload)
	header, keyCount := readRequestHeader(&decoder)
	if r.group != nil && (header != r.header || len(r.group.Items)+keyCount > maxGroupKeys) {
		r.answerGroup()
	}
	if r.group == nil {
		r.group, r.header = groupPool.Get().(*Batch), header
		r.group.Reset()
		r.group.setHeader(header)
	}
	start := len(r.group.Items)
	if err := r.group.readKeys(&decoder, keyCount); err != nil {
		r.group.Items = r.group.Items[:start]
		call.Fail(err)
		return
	}
	r.calls = append(r.calls, groupedCall{Call: call, keyCount: keyCount})
}

func (r *responder) answerGroup() {
	if r.group == nil {
		return
	}
	isGroupComplete := r.reader.ReadResident(r.group)
	if r.reopenOversizeItems() {
		isGroupComplete = false
	}
	now, remaining := r.clock.Now(), r.group.Items
	for i := range r.calls {
		call := &r.calls[i]
		items := remaining[:call.keyCount]
		remaining = remaining[call.keyCount:]
		if isGroupComplete || !hasPendingItem(items) || !r.admitPendingCall(items) {
			call.ReplyInline(func(buffer []byte) []byte { return appendAnswers(buffer, items, now, 0) })
		} else {
			r.startPendingCall(call.Call, items, now)
		}
	}
	groupPool.Put(r.group)
	clear(r.calls)
	r.group, r.calls = nil, r.calls[:0]
}

// reopenOversizeItems makes refused items pending again if the group, and perhaps none of its calls,
// has reached keyspace.MaxReadBytes.
func (r *responder) reopenOversizeItems() (isOversize bool) {
	valueBytes := 0
	for i := range r.group.Items {
		item := &r.group.Items[i]
		if item.State == StateRefused && len(r.calls) > 1 && valueBytes > keyspace.MaxReadBytes-keyspace.MaxValueBytes {
			item.Answer, isOversize = Answer{}, true
		}
		valueBytes += len(item.Value)
	}
	return isOversize
}

func hasPendingItem(items []Item) bool {
	for i := range items {
		if items[i].State == StatePending {
			return true
		}
	}
	return false
}

// admitPendingCall counts a call, or refuses its pending items.
func (r *responder) admitPendingCall(items []Item) bool {
	if r.pendingCount.Load() < maxPendingCalls {
		r.pendingCount.Add(1)
		return true
	}
	(&Batch{Items: items}).RefusePending("overloaded: too many reads of this connection are waiting")
	return false
}

func (r *responder) startPendingCall(call wire.Call, items []Item, now clock.Time) {
	pending := pendingCallPool.Get().(*pendingCall)
	pending.call, pending.receivedAt = call, now
	batch := &pending.batch
	batch.Reset()
	batch.setHeader(r.header)
	batch.Items = append(batch.Items, items...)
	batch.RetainKeys()
	for i := range batch.Items {
		if item := &batch.Items[i]; item.Found {
			item.Value = batch.CopyBytes(item.Value)
		}
	}
	select {
	case r.pendingCalls <- pending:
	default:
		r.workers.Go(func() { r.runWorker(pending) })
	}
}

func (r *responder) runWorker(pending *pendingCall) {
	// Reads derive contexts from this one, and would contend for its lock if all workers shared it.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	for pending != nil {
		r.reader.ReadPending(ctx, &pending.batch)
		now := r.clock.Now()
		pending.call.Reply(func(buffer []byte) []byte {
			return pending.batch.AppendResponse(buffer, now, now.Sub(pending.receivedAt))
		})
		pending.call = wire.Call{}
		pendingCallPool.Put(pending)
		r.pendingCount.Add(-1)
		if pending = nil; r.idleWorkerCount.Add(1) <= maxIdleWorkers {
			pending = <-r.pendingCalls
		}
		r.idleWorkerCount.Add(-1)
	}
}
