package routing

import (
	"context"
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// maxCancellationDelay bounds how late a DirectRead notices a canceled context. It saves a select.
const maxCancellationDelay = 200 * time.Millisecond

// DirectRead is the first attempt of a Read without a lookup.Batch, whose memory a caller that wakes on
// another core would have to fetch again. The caller decodes the reply, and calls either Accept or Resume.
type DirectRead struct {
	// Reply is empty if there is none yet.
	Reply  []byte
	SentAt clock.Time

	read   *HedgedRead
	peer   *Peer
	caller *wire.Caller
	// err is the alarm or failure that arrived in place of Reply. Nothing has arrived unless hasEvent.
	err      error
	hasEvent bool
}

// ReadDirectly sends the request that encode appends to the first peer, and waits until it replies, fails
// or is overdue. The reply is stored in replyMemory if it fits. It does nothing and returns false if that
// peer is ejected or not connected.
func (p *Pool) ReadDirectly(ctx context.Context, d *DirectRead, options *ReadOptions, replyMemory []byte, encode func(buffer []byte, peer *wire.Hello) []byte) bool {
	if d.peer = options.Peers[0]; d.peer.IsEjected() {
		return false
	}
	if d.caller = d.peer.FindCaller(); d.caller == nil {
		return false
	}
	r := p.acquireRead(options)
	request := &r.firstRequest
	d.read, r.lentMemory, request.Payload = r, replyMemory[:0], encode(request.Payload[:0], &d.caller.Peer)
	request.AlarmDelay, request.MaxAlarmDelay = p.computeHedgeDelays(options, d.peer)
	canceled := ctx.Done()
	if canceled != nil && request.MaxAlarmDelay <= maxCancellationDelay {
		if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) > maxCancellationDelay {
			canceled = nil
		}
	}
	d.SentAt = p.clock.Now()
	d.caller.QueueRead(request)
	var event attemptEvent
	if canceled == nil {
		event = <-r.events
	} else {
		select {
		case event = <-r.events:
		case <-canceled:
			return true
		}
	}
	d.Reply, d.err, d.hasEvent = event.payload, event.err, true
	return true
}

// IsShed reports whether the read was refused for an overload, which is final.
func (d *DirectRead) IsShed() bool { return d.err != nil && errors.Is(d.err, wire.ErrOverloaded) }

// Accept ends a read that was shed, or whose Reply has a final answer for every key.
func (d *DirectRead) Accept() {
	if d.err == nil {
		d.peer.recordWin()
	}
	d.read.release()
}

// Resume continues as StartRead. The items of batch at itemIndexes must be those of the request.
func (d *DirectRead) Resume(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions, replyBuffer *[]byte) *HedgedRead {
	r := d.read
	r.beginProgress(ctx, batch, itemIndexes, options, replyBuffer)
	r.startedAt, r.hedgeDelay = r.startedAt.Add(-r.pool.clock.Now().Sub(d.SentAt)), r.firstRequest.AlarmDelay
	r.attempts = append(r.attempts, attempt{peer: d.peer, caller: d.caller, request: &r.firstRequest, sentAt: d.SentAt, itemIndexes: itemIndexes})
	if d.hasEvent && ctx.Err() == nil {
		r.handleEvent(attemptEvent{payload: d.Reply, err: d.err})
	}
	return r
}
