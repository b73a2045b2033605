package memory

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxInputBytes is the size of the zero InputBudget.
	MaxInputBytes = 1 << 30
	// InputTimeout is how long one request may hold memory while more than half of the InputBudget is used.
	InputTimeout = 30 * time.Second
	// overdueCheckInterval separates the checks of a request that is past InputTimeout.
	overdueCheckInterval = time.Second
)

// ErrInputMemory refuses a request for a full InputBudget.
var ErrInputMemory = errors.New("overloaded: the large requests of all clients exceed the limit of the cache")

// InputBudget counts the large requests of all client protocols, from their first bytes until they are served.
// Its zero value is ready for use.
type InputBudget struct {
	usedBytes, maxBytes atomic.Int64
	// Turns bounds the input buffers that are in use and not charged.
	Turns Turns
}

// SetMaxBytes replaces MaxInputBytes as the size of b.
func (b *InputBudget) SetMaxBytes(maxBytes int) { b.maxBytes.Store(int64(maxBytes)) }

// GetMaxBytes returns the size of b.
func (b *InputBudget) GetMaxBytes() int { return cmp.Or(int(b.maxBytes.Load()), MaxInputBytes) }

// GetUsedBytes returns the sum of all reservations.
func (b *InputBudget) GetUsedBytes() int { return int(b.usedBytes.Load()) }

// InputReservation is one owner's part of Budget. With a nil Budget it is unlimited. Calls must not overlap.
type InputReservation struct {
	Budget *InputBudget
	// OnTimeout, unless it is nil, must make the owner release the memory. It runs on its own goroutine.
	OnTimeout    func()
	chargedBytes int
	stopTimeout  func()
}

// TryResize is Resize for memory that is not allocated yet. It fails if the growth would exceed the Budget.
func (r *InputReservation) TryResize(byteCount int) bool { return r.tryResize(byteCount, 0) }

// TryHoldBuffers is TryResize for the input buffers that a connection keeps between its turns. They can exceed the
// Budget by a quarter, so that large requests get no small one refused.
func (r *InputReservation) TryHoldBuffers(byteCount int) bool { return r.tryResize(byteCount, 1) }

func (r *InputReservation) tryResize(byteCount, overflowShare int) bool {
	previousBytes := r.chargedBytes
	r.Resize(byteCount)
	if r.chargedBytes > previousBytes &&
		r.Budget.GetUsedBytes() > r.Budget.GetMaxBytes()/overflowDivisor*overflowShare+r.Budget.GetMaxBytes() {
		r.Resize(previousBytes)
		return false
	}
	return true
}

// Resize records that the owner holds byteCount bytes, or none if that is negative. The last call must release all.
func (r *InputReservation) Resize(byteCount int) {
	byteCount = max(0, byteCount)
	if byteCount == r.chargedBytes || r.Budget == nil {
		return
	}
	r.Budget.usedBytes.Add(int64(byteCount - r.chargedBytes))
	changesUse := byteCount == 0 || r.chargedBytes == 0
	if r.chargedBytes = byteCount; changesUse {
		r.RestartTimeout()
	}
}

// RestartTimeout says that the reserved memory holds a new request.
func (r *InputReservation) RestartTimeout() {
	if r.stopTimeout != nil {
		r.stopTimeout()
		r.stopTimeout = nil
	}
	if r.chargedBytes > 0 && r.OnTimeout != nil {
		r.stopTimeout = r.Budget.startTimeout(r.OnTimeout)
	}
}

func (b *InputBudget) startTimeout(onTimeout func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(InputTimeout, func() {
		mutex.Lock()
		isExpired := timer != nil && b.GetUsedBytes() > b.GetMaxBytes()/2
		if timer != nil && !isExpired {
			timer.Reset(overdueCheckInterval)
		}
		mutex.Unlock()
		if isExpired {
			onTimeout()
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
