package wire

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// ErrNotSent marks the failure of a call that the peer has certainly not received.
var ErrNotSent = errors.New("request was not sent")

// ErrOverloaded refuses a read beyond the limit of LimitReads.
var ErrOverloaded = fmt.Errorf("overloaded: too many reads are waiting for the node: %w", ErrNotSent)

// ErrOverdue is the alarm of a call. The call is still open.
var ErrOverdue = errors.New("call is overdue")

// minAlarmInterval bounds how often the open calls of a slow connection are scanned.
const minAlarmInterval = time.Millisecond

// RemoteError is the peer's rejection of a call.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Callback receives the outcome of a call. It runs on the connection's read goroutine, must not
// block, and must copy what it keeps of payload.
type Callback func(payload []byte, err error)

// Caller multiplexes calls over one connection. Replies arrive in any order. It does not reconnect.
type Caller struct {
	*Conn

	origin time.Time
	// The fields below are guarded by Conn.mutex, so that starting a call takes one lock.
	calls callTable
	// alarmTimer serves every call. It is set for nextAlarmAt, counted from origin, unless that is zero.
	alarmTimer  *time.Timer
	nextAlarmAt time.Duration
	replyCount  uint64
	// maxReadCount is zero without a limit.
	maxReadCount            int
	hasRefusedRead          bool
	isPaced, isHoldTimerSet bool
	holdTimer               *time.Timer
}

// DialCaller connects to a service that carries calls.
func (e *Endpoint) DialCaller(ctx context.Context, address string, service Service) (*Caller, error) {
	conn, err := e.Dial(ctx, address, service)
	if err != nil {
		return nil, err
	}
	caller := &Caller{Conn: conn, origin: time.Now(), isPaced: service == ServiceClient}
	go caller.dispatchReplies()
	return caller, nil
}

// StartCall queues a request without blocking. Requests arrive in the order of their StartCall.
// Either it returns an error that wraps ErrNotSent, or callback runs once unless the call is abandoned.
func (c *Caller) StartCall(method Kind, encode Encoder, callback Callback) (CallID, error) {
	return c.StartCallWithAlarm(method, encode, callback, time.Time{})
}

// StartCallWithAlarm is StartCall. If alarmTime is not zero and passes without a reply, callback
// first runs with ErrOverdue, under the connection's lock, and the call stays open. That is much
// cheaper than a timer for each call.
func (c *Caller) StartCallWithAlarm(method Kind, encode Encoder, callback Callback, alarmTime time.Time) (CallID, error) {
	var alarmAt time.Duration
	if !alarmTime.IsZero() {
		alarmAt = max(1, alarmTime.Sub(c.origin))
	}
	c.mutex.Lock()
	if method == MethodRead && c.maxReadCount > 0 && c.calls.readCount >= c.maxReadCount {
		c.hasRefusedRead = true
		c.mutex.Unlock()
		return noCallID, ErrOverloaded
	}
	id, err := c.calls.add(method, callback, alarmAt)
	if err == nil {
		err = c.appendFrameLocked(method, id, encode)
	}
	if err != nil {
		c.calls.remove(id)
		c.mutex.Unlock()
		return noCallID, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	if alarmAt != 0 && (c.nextAlarmAt == 0 || alarmAt < c.nextAlarmAt) {
		c.setAlarmTimerLocked(alarmAt, time.Until(alarmTime))
	}
	if method == MethodPing {
		c.unlockAndRequestFlush()
	} else {
		c.unlockAndPace()
	}
	return id, nil
}

// LimitReads makes a MethodRead call fail with ErrOverloaded while maxCount are open. Zero ends the limit.
// It returns how many are open, and whether any has failed since the previous LimitReads.
func (c *Caller) LimitReads(maxCount int) (openCount int, hasRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasRefused, c.maxReadCount, c.hasRefusedRead = c.hasRefusedRead, maxCount, false
	return c.calls.readCount, hasRefused
}

func (c *Caller) setAlarmTimerLocked(alarmAt, delay time.Duration) {
	if c.nextAlarmAt = alarmAt; c.alarmTimer == nil {
		c.alarmTimer = time.AfterFunc(delay, c.raiseDueAlarms)
	} else {
		c.alarmTimer.Reset(delay)
	}
}

func (c *Caller) raiseDueAlarms() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Since(c.origin)
	if c.nextAlarmAt = c.calls.raiseAlarms(now); c.nextAlarmAt != 0 {
		delay := max(c.nextAlarmAt-now, minAlarmInterval)
		c.setAlarmTimerLocked(now+delay, delay)
	}
}

// RaiseAlarms makes every open call that has an alarm overdue now.
func (c *Caller) RaiseAlarms() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls.raiseAlarms(math.MaxInt64)
}

// AbandonCall discards a call's callback. It returns false if the callback has run or is about to.
func (c *Caller) AbandonCall(id CallID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls.remove(id) != nil
}

// CountReplies returns the number of replies so far, those to abandoned calls included.
func (c *Caller) CountReplies() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replyCount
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

func (c *Caller) takeCallback(id CallID) Callback {
	c.mutex.Lock()
	defer c.unlockAndPace()
	c.replyCount++
	return c.calls.remove(id)
}

func (c *Caller) dispatchReplies() {
	for {
		kind, id, payload, err := readCallFrame(c.Conn)
		if err != nil {
			c.failCalls(fmt.Errorf("connection to %s lost: %w", c.Peer.Name, err))
			return
		}
		switch callback := c.takeCallback(id); {
		case callback == nil:
		case kind == kindReply:
			callback(payload, nil)
		default:
			callback(nil, RemoteError(payload))
		}
	}
}

// failCalls runs after the connection has closed, so StartCall adds no further callback.
func (c *Caller) failCalls(err error) {
	c.mutex.Lock()
	callbacks := c.calls.removeAll()
	if c.alarmTimer != nil {
		c.alarmTimer.Stop()
	}
	c.mutex.Unlock()
	for _, callback := range callbacks {
		callback(nil, err)
	}
}
