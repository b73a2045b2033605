package wire

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// ErrNotSent marks the failure of a call that the peer has certainly not received.
var ErrNotSent = errors.New("request was not sent")

// maxGroupedReplies bounds the replies whose callbacks are taken under one lock.
const maxGroupedReplies = 64

// RemoteError is the peer's rejection of a call.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Callback receives the outcome of a call. It runs on the connection's read goroutine, must not
// block, and must copy what it keeps of payload.
type Callback func(payload []byte, err error)

// Caller multiplexes calls over one connection. Replies arrive in any order. It does not reconnect.
type Caller struct {
	*Conn

	// Every time.Duration that stands for a time counts from origin.
	origin  time.Time
	queue   requestQueue
	latency sharedLatency
	// repliedAt is a time.Duration.
	repliedAt atomic.Int64
	// replies is the memory of dispatchGroup.
	replies []receivedReply
	// callSet holds the objects that starting a call uses.
	callSet prefetch.Set
	// replyArray is the first memory of replies, so that it is prefetched with the Caller.
	replyArray [1]receivedReply
	// The fields below are guarded by Conn.mutex, so that starting a call takes one lock.
	calls callTable
	// unansweredCount includes abandoned calls.
	unansweredCount int
	congestion      congestion
	// alarmTimer serves every call. It is set for nextAlarmAt, unless that is zero.
	alarmTimer       *time.Timer
	nextAlarmAt      time.Duration
	isAlarmPostponed bool
	stalls           *watch.StallMonitor
}

// acknowledgementDelayer is a socket whose next request can carry the acknowledgement of a reply, which otherwise
// takes a packet of its own.
type acknowledgementDelayer interface {
	// DelayAcknowledgements must not be concurrent with a write.
	DelayAcknowledgements()
}

// DialCaller connects to a service that carries calls.
func (e *Endpoint) DialCaller(ctx context.Context, address string, service Service) (*Caller, error) {
	conn, err := e.Dial(ctx, address, service)
	if err != nil {
		return nil, err
	}
	if service == ServiceClient && !e.SendsImmediately {
		conn.pacer = &e.pacer
	}
	if socket, canDelay := conn.transport.(acknowledgementDelayer); canDelay {
		socket.DelayAcknowledgements()
	}
	caller := &Caller{Conn: conn, origin: time.Now(), stalls: e.Stalls}
	caller.replies = caller.replyArray[:0]
	caller.calls.slots, caller.calls.freeIndexes = caller.calls.slotArray[:0], caller.calls.freeIndexArray[:0]
	caller.alarmTimer = time.AfterFunc(math.MaxInt64, caller.raiseDueAlarms)
	caller.alarmTimer.Stop()
	conn.AddWorkingSet(caller, caller.alarmTimer)
	caller.callSet = conn.workingSet
	go caller.dispatchReplies()
	return caller, nil
}

// GetWorkingSet returns the objects that a call uses.
func (c *Caller) GetWorkingSet() prefetch.Set { return c.callSet }

// StartCall queues a request without blocking. Requests arrive in the order of their StartCall.
// Either it returns an error that wraps ErrNotSent, or callback runs once unless the call is abandoned.
func (c *Caller) StartCall(method Kind, encode Encoder, callback Callback) (CallID, error) {
	return c.StartCallWithAlarm(method, encode, callback, time.Time{})
}

// StartCallWithAlarm is StartCall. If alarmTime is not zero and passes without a reply, callback
// first runs with ErrOverdue, under the connection's lock, and the call stays open. That is much
// cheaper than a timer for each call.
func (c *Caller) StartCallWithAlarm(method Kind, encode Encoder, callback Callback, alarmTime time.Time) (CallID, error) {
	call := openCall{callback: callback}
	if !alarmTime.IsZero() {
		call.alarmAt = max(1, alarmTime.Sub(c.origin))
	}
	c.mutex.Lock()
	start := len(c.output)
	if method == MethodRead || method == MethodHedge || method == MethodPing {
		call.sentAt = c.appendSendTimeLocked()
	}
	id, err := c.startCallLocked(method, encode, call)
	byteCount := len(c.output) - start
	if method == MethodPing {
		// A standby connection sends nothing else, and so never starts a flusher.
		c.unlockAndTryFlush()
	} else {
		c.mutex.Unlock()
	}
	c.scheduleRequest(byteCount)
	if method == MethodPing {
		c.sendHeldRequests()
	}
	return id, err
}

func (c *Caller) recordFinishedCalls(count int) {
	if c.pacer != nil {
		c.pacer.finishedCount.Add(int64(count))
	}
}

func (c *Caller) startCallLocked(method Kind, encode Encoder, call openCall) (CallID, error) {
	id, err := c.calls.add(call)
	if err == nil {
		err = c.appendFrameLocked(method, id, encode)
	}
	if err != nil {
		c.calls.remove(id)
		c.recordFinishedCalls(1)
		return noCallID, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	c.unansweredCount++
	if call.alarmAt != 0 && (c.nextAlarmAt == 0 || call.alarmAt < c.nextAlarmAt) {
		c.setAlarmTimerLocked(call.alarmAt)
	}
	return id, nil
}

// AbandonCall discards a call's callback. It returns false if the callback has run or is about to.
func (c *Caller) AbandonCall(id CallID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch call := c.calls.find(id); {
	case call == nil:
		return false
	case call.sentAt != 0:
		// The call stays open, because its reply still measures the peer's latency.
		call.callback, call.alarmAt = func([]byte, error) {}, 0
	default:
		c.calls.remove(id)
		c.recordFinishedCalls(1)
	}
	return true
}

// MeasureSilence returns the time since the last reply, to an abandoned call too, or since the handshake.
func (c *Caller) MeasureSilence() time.Duration {
	repliedAt := time.Duration(c.repliedAt.Load())
	return time.Since(c.origin) - repliedAt
}

// Call sends a request and waits for its reply.
func (c *Caller) Call(ctx context.Context, method Kind, encode Encoder) ([]byte, error) {
	var reply []byte
	outcomes := make(chan error, 1)
	id, err := c.StartCall(method, encode, func(payload []byte, err error) {
		reply = slices.Clone(payload)
		outcomes <- err
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-outcomes:
		return reply, err
	case <-ctx.Done():
		c.AbandonCall(id)
		return nil, ctx.Err()
	}
}

// receivedReply is a frame that answers a call.
type receivedReply struct {
	kind     Kind
	id       CallID
	payload  []byte
	callback Callback
}

// readReplies appends one reply and those that arrived with it.
func (c *Caller) readReplies(replies []receivedReply) ([]receivedReply, error) {
	for len(replies) == 0 || len(replies) < maxGroupedReplies && c.inspectFrame() == frameComplete {
		kind, id, payload, err := readCallFrame(c.Conn)
		if err != nil {
			return replies, err
		}
		replies = append(replies, receivedReply{kind: kind, id: id, payload: payload})
	}
	return replies, nil
}

func (c *Caller) takeCallbacks(replies []receivedReply) (awaitsReplies bool) {
	now := time.Since(c.origin)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latency, finishedCount := c.GetLatency(), 0
	for i := range replies {
		if call := c.calls.find(replies[i].id); call != nil {
			finishedCount++
			if call.sentAt != 0 && replies[i].kind != kindDeferredReply {
				latency.addSample(max(1, now-call.sentAt))
				c.congestion.recordP20(latency.P20)
			}
			replies[i].callback = c.calls.remove(replies[i].id)
		}
	}
	gap := now - time.Duration(c.repliedAt.Swap(int64(now)))
	if c.unansweredCount -= len(replies); c.unansweredCount == 0 && gap >= minIdleGap {
		c.stopAlarmTimerLocked()
	}
	c.latency.store(latency)
	c.recordFinishedCalls(finishedCount)
	return c.unansweredCount > 0
}

func (c *Caller) dispatchReplies() {
	err := c.receiveGroups(c.dispatchGroup, c.GetCloseCause)
	c.failCalls(fmt.Errorf("connection to %s lost: %w", c.Peer.Name, err))
}

func (c *Caller) dispatchGroup() ReceiveStep {
	replies, err := c.readReplies(c.replies[:0])
	awaitsReplies := c.takeCallbacks(replies)
	for _, reply := range replies {
		switch {
		case reply.callback == nil:
		case reply.kind == kindReply || reply.kind == kindDeferredReply:
			reply.callback(reply.payload, nil)
		case reply.kind == kindUnknownMethod:
			reply.callback(nil, fmt.Errorf("%w: %w", ErrUnknownMethod, RemoteError(reply.payload)))
		default:
			reply.callback(nil, RemoteError(reply.payload))
		}
	}
	clear(replies)
	switch c.replies = replies; {
	case err != nil:
		return StepStop
	case awaitsReplies:
		return StepRead
	}
	return StepWait
}

// failCalls runs after the connection has closed, so StartCall adds no further callback.
func (c *Caller) failCalls(err error) {
	c.mutex.Lock()
	callbacks := c.calls.removeAll()
	c.recordFinishedCalls(len(callbacks))
	c.stopAlarmTimerLocked()
	c.mutex.Unlock()
	for _, callback := range callbacks {
		callback(nil, err)
	}
}
