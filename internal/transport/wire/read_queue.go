package wire

import (
	"sync/atomic"
	"time"
)

// ReadRequest is a MethodRead call. It may be reused once its Callback has had the outcome.
type ReadRequest struct {
	Payload  []byte
	Callback Callback
	// AlarmDelay, unless it is zero, is how long after it is sent the Callback gets ErrOverdue. A client that is
	// short of processor time adds up to maxOwnDelay.
	AlarmDelay time.Duration
	// PostponeAlarm, if set, runs under the connection's lock when the alarm is due. A positive result delays it.
	PostponeAlarm func() time.Duration

	next *ReadRequest
}

// requestQueue holds the reads that have yet to be sent. It takes no lock, because a critical section in
// which each cache line comes from another core would last a microsecond.
type requestQueue struct {
	_          [64]byte // keeps other fields off this cache line
	newestRead atomic.Pointer[ReadRequest]
	// heldBytes also counts the other requests, which wait in Conn.output.
	heldBytes atomic.Int64
	_         [64]byte
}

// QueueRead starts a read without blocking. If it cannot be sent, its Callback gets an error that wraps
// ErrNotSent, possibly before QueueRead returns and under the connection's lock.
func (c *Caller) QueueRead(request *ReadRequest) {
	// Once it is pushed, request can be answered and reused.
	payloadBytes := len(request.Payload)
	for isPushed := false; !isPushed; isPushed = c.queue.newestRead.CompareAndSwap(request.next, request) {
		request.next = c.queue.newestRead.Load()
	}
	c.scheduleRequest(payloadBytes)
}

// startQueuedReadsLocked moves the queued reads to the call table and the output, oldest first.
func (c *Caller) startQueuedReadsLocked() {
	var oldest *ReadRequest
	for request := c.queue.newestRead.Swap(nil); request != nil; {
		request.next, oldest, request = oldest, request, request.next
	}
	if oldest == nil {
		return
	}
	now, ownDelay := c.appendSendTimeLocked(), c.estimateOwnDelay()
	for oldest != nil {
		request := oldest
		oldest, request.next = request.next, nil
		call := openCall{callback: request.Callback, postponeAlarm: request.PostponeAlarm, sentAt: now}
		if request.AlarmDelay > 0 {
			call.alarmAt = now + request.AlarmDelay + ownDelay
		}
		if _, err := c.startCallLocked(MethodRead, EncodeBytes(request.Payload), call); err != nil {
			request.Callback(nil, err)
		}
	}
}
