package wire

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

// ErrOverloaded refuses a read beyond the limit of LimitReads.
var ErrOverloaded = fmt.Errorf("overloaded: too many reads are waiting for the node: %w", ErrNotSent)

// ReadRequest is a MethodRead call. It may be reused once its Callback has had the outcome, or
// AbandonRead has returned true.
type ReadRequest struct {
	Payload  []byte
	Callback Callback
	// AlarmDelay, unless it is zero, is when the Callback gets ErrOverdue. While the peer is backlogged,
	// that is postponed up to MaxAlarmDelay.
	AlarmDelay, MaxAlarmDelay time.Duration

	next *ReadRequest
	id   CallID
}

// readQueue holds the reads that pacing delays. It takes no lock, because a critical section in which
// each cache line comes from another core would last a microsecond.
type readQueue struct {
	_      [64]byte // keeps other fields off this cache line
	newest atomic.Pointer[ReadRequest]
	count  atomic.Int32
	// flushCount is the count from which a new read must call unlockAndPace. It is positive only
	// while the hold timer is set, or another read is about to make that call.
	flushCount atomic.Int32
	// maxOpenCount is the limit of LimitReads.
	maxOpenCount atomic.Int32
	_            [64]byte
}

// QueueRead starts a read without blocking. If it cannot be sent, its Callback gets an error that wraps
// ErrNotSent, possibly before QueueRead returns and under the connection's lock.
func (c *Caller) QueueRead(request *ReadRequest) {
	queue := &c.queuedReads
	if request.id = noCallID; queue.maxOpenCount.Load() > 0 && !c.admitRead() {
		request.Callback(nil, ErrOverloaded)
		return
	}
	for isPushed := false; !isPushed; isPushed = queue.newest.CompareAndSwap(request.next, request) {
		request.next = queue.newest.Load()
	}
	count := queue.count.Add(1)
	if flushCount := queue.flushCount.Load(); max(count, 1) >= flushCount && queue.flushCount.Swap(math.MaxInt32) != math.MaxInt32 {
		c.mutex.Lock()
		c.unlockAndPace()
	}
}

// startQueuedReadsLocked moves the queued reads to the call table and the output, oldest first.
func (c *Caller) startQueuedReadsLocked() {
	var oldest *ReadRequest
	var count int32
	for request := c.queuedReads.newest.Swap(nil); request != nil; count++ {
		request.next, oldest, request = oldest, request, request.next
	}
	if count == 0 {
		return
	}
	c.queuedReads.count.Add(-count)
	now := time.Since(c.origin)
	for oldest != nil {
		request := oldest
		oldest, request.next = request.next, nil
		call := openCall{callback: request.Callback, isRead: true}
		if request.AlarmDelay > 0 {
			call.alarmAt, call.latestAlarmAt = now+request.AlarmDelay, now+request.MaxAlarmDelay
		}
		var err error
		if request.id, err = c.startCallLocked(MethodRead, EncodeBytes(request.Payload), call); err != nil {
			request.Callback(nil, err)
		}
	}
}

// AbandonRead discards a read's Callback. It returns false if that has had the outcome or is about to.
func (c *Caller) AbandonRead(request *ReadRequest) bool {
	c.mutex.Lock()
	defer c.unlockAndPace()
	if request.id == noCallID {
		c.startQueuedReadsLocked()
	}
	call := c.calls.find(request.id)
	if call != nil {
		// The call stays open, because it still loads the peer and its reply shows how late that is.
		call.callback, call.alarmAt = func([]byte, error) {}, 0
	}
	return call != nil
}

func (c *Caller) admitRead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := int(c.queuedReads.maxOpenCount.Load())
	isAdmitted := limit == 0 || c.calls.readCount+int(c.queuedReads.count.Load()) < limit
	c.hasRefusedRead = c.hasRefusedRead || !isAdmitted
	return isAdmitted
}

// LimitReads makes QueueRead fail with ErrOverloaded while maxCount reads are open. Zero ends the limit.
// It returns how many are open, and whether any has failed since the previous LimitReads.
func (c *Caller) LimitReads(maxCount int) (openCount int, hasRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queuedReads.maxOpenCount.Store(int32(maxCount))
	hasRefused, c.hasRefusedRead = c.hasRefusedRead, false
	return c.calls.readCount, hasRefused
}
