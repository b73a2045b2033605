package lookup

import (
	"context"
	"sync"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/wire"
)

// maxPendingCalls bounds the calls of one connection that wait for an upstream or a disk.
const maxPendingCalls = 4096

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// Responder answers the wire.MethodRead calls of one connection from a Reader.
type Responder struct {
	clock        clock.Clock
	reader       Reader
	pendingSlots chan struct{}
	pendingCalls sync.WaitGroup
}

// NewResponder returns a Responder for one connection.
func NewResponder(nodeClock clock.Clock, reader Reader) *Responder {
	return &Responder{clock: nodeClock, reader: reader, pendingSlots: make(chan struct{}, maxPendingCalls)}
}

// ServeCall answers call inline if every key is resident, and otherwise from a new goroutine.
// It must run inside the handler of wire.ServeCalls.
func (r *Responder) ServeCall(ctx context.Context, call wire.Call) {
	batch := batchPool.Get().(*Batch)
	if err := batch.DecodeRequest(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	if r.reader.ReadResident(batch) || !r.admitPendingCall(batch) {
		call.ReplyInline(func(buffer []byte) []byte { return batch.AppendResponse(buffer, r.clock.Now(), 0) })
		batchPool.Put(batch)
		return
	}
	receivedAt := r.clock.Now()
	batch.RetainKeys()
	r.pendingCalls.Go(func() {
		r.reader.ReadPending(ctx, batch)
		call.Reply(func(buffer []byte) []byte {
			now := r.clock.Now()
			return batch.AppendResponse(buffer, now, now.Sub(receivedAt))
		})
		batchPool.Put(batch)
		<-r.pendingSlots
	})
}

// admitPendingCall takes a slot, or refuses the pending keys of batch.
func (r *Responder) admitPendingCall(batch *Batch) bool {
	select {
	case r.pendingSlots <- struct{}{}:
		return true
	default:
		batch.RefusePending("overloaded: too many reads of this connection are waiting")
		return false
	}
}

// Wait returns when every call has been answered.
func (r *Responder) Wait() { r.pendingCalls.Wait() }
