package readserver

import (
	"context"
	"slices"
	"time"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// maxPooledBytes bounds the memory that an unused pendingCall keeps.
const maxPooledBytes = 256 << 10

// waitingKeyBytes is about the memory of a waiting key without its text: its item, and its state in the Reader.
const waitingKeyBytes = 2 * int(unsafe.Sizeof(lookup.Item{}))

// pendingCall is a read that waits, with a batch of its part of the group's items.
type pendingCall struct {
	wire.Call
	responder   *responder
	group       *callGroup
	batch       lookup.Batch
	receivedAt  clock.Time
	inputMemory memory.InputReservation
	// replies is the argument of RecordReplies, which would escape from the stack.
	replies [1]Reply
	// onDone is sendReply, bound once.
	onDone func()
}

var pendingCallPool prefetch.Pool[pendingCall]

// startPendingCall continues call apart from its group. If too many wait already, or its keys find no memory, it refuses the pending
// items and returns false.
func (r *responder) startPendingCall(g *callGroup, call groupedCall, receivedAt clock.Time) bool {
	items := g.batch.Items[call.start:call.end]
	if r.pendingCount.Load() >= maxPendingCalls {
		refusePendingItems(items, "too many reads of this connection are waiting")
		return false
	}
	p := pendingCallPool.Get()
	p.inputMemory.Budget = r.conn.GetInputMemory()
	if !p.inputMemory.TryResize(len(call.Payload) + len(items)*waitingKeyBytes - memory.UnchargedBytes) {
		pendingCallPool.Put(p)
		refusePendingItems(items, memory.ErrInputMemory.Error())
		return false
	}
	if p.onDone == nil {
		p.onDone = p.sendReply
	}
	p.Call, p.responder, p.group, p.receivedAt = call.Call, r, g, receivedAt
	p.Payload = nil
	g.userCount.Add(1)
	batch := &p.batch
	batch.RequestHeader = g.batch.RequestHeader
	batch.Items, batch.Timeout = slices.Clip(items), call.timeout
	batch.Arena.Memory.Budget = r.replyMemory
	for i := range items {
		items[i].Key = g.batch.Arena.CopyBytes(items[i].Key)
	}
	r.pendingCount.Add(1)
	if r.asyncReader != nil {
		r.asyncReader.StartRead(batch, r.conn, p.onDone)
		return true
	}
	select {
	case r.pendingCalls <- p:
	default:
		r.workers.Go(func() { r.runWorker(p) })
	}
	return true
}

func refusePendingItems(items []lookup.Item, reason string) {
	for i := range items {
		if items[i].State == lookup.StatePending {
			items[i].RefuseWithCode(lookup.CodeOverloaded, reason)
		}
	}
}

func (p *pendingCall) sendReply() {
	now := p.responder.Clock.Now()
	p.Reply(func(buffer []byte) []byte {
		return lookup.AppendAnswers(p.batch.Arena.FitValues(buffer, p.batch.Items), p.batch.Items, now, lookup.ResponseHeader{
			Held: now.Sub(p.receivedAt), HasWaitedForFloor: p.batch.HasWaitedForFloor, NodeState: p.responder.Admission.GetState(),
			Reading: freshness.ClockReading{ClockID: p.responder.ClockID, Time: now},
		})
	})
	if record := p.responder.RecordReplies; record != nil {
		p.replies[0] = Reply{p.batch.Items, max(0, time.Since(p.ArrivedAt))}
		record(p.replies[:], &p.batch.RequestHeader, now)
		p.replies[0] = Reply{}
	}
	p.responder.pendingCount.Add(-1)
	p.inputMemory.Resize(0)
	// Reset can write to the items, which are the group's.
	p.batch.Reset()
	p.group.release()
	p.group, p.batch.Items = nil, nil
	if cap(p.batch.Arena.Storage) <= maxPooledBytes {
		p.Call, p.responder = wire.Call{}, nil
		pendingCallPool.Put(p)
	}
}

// runWorker reads for a Reader that blocks, such as on a disk.
func (r *responder) runWorker(p *pendingCall) {
	// Reads wait on this context, and would contend for its lock if all workers shared it.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	for p != nil {
		r.reader.ReadPending(ctx, &p.batch)
		p.sendReply()
		p = nil
		if r.idleWorkerCount.Add(1) <= maxIdleWorkers {
			select {
			case p = <-r.pendingCalls:
			case <-ctx.Done():
			}
		}
		r.idleWorkerCount.Add(-1)
	}
}
