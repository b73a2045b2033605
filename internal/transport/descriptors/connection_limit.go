package descriptors

import (
	"container/list"
	"context"
	"io"
	"sync"
)

// refusalDivisor bounds the connections that wait for their refusal to this part of the limit.
const refusalDivisor = 16

// ConnectionLimit bounds the open sockets of one listener. At the limit, a new connection replaces the
// oldest that is closing, or else that has not authenticated, so such sockets keep no peer or client out.
// It also bounds the memory of those that have not authenticated, and orders their handshakes.
type ConnectionLimit struct {
	// HasBacklog, unless it is nil, reports whether the work of established connections waits. Set it before the first use.
	HasBacklog func() bool

	maxCount int

	mutex sync.Mutex
	// Each list holds *Slot values, the oldest first.
	unauthenticated, authenticated, closing, refused list.List
	smallCharges, largeCharges                       chargeClass
	handshakes                                       handshakeQueue
}

// Slot is the part of a ConnectionLimit that one socket holds.
type Slot struct {
	// IsRefused says that the socket may only be sent a refusal.
	IsRefused bool

	limit  *ConnectionLimit
	socket io.Closer
	// queue holds element. It is nil once the socket is closed.
	queue   *list.List
	element *list.Element
	charge  charge
	wait    handshakeWait
}

// NewConnectionLimit returns a limit of maxCount connections, apart from the refused ones.
func NewConnectionLimit(maxCount int) *ConnectionLimit { return &ConnectionLimit{maxCount: maxCount} }

// GetMaxCount returns the argument of NewConnectionLimit.
func (l *ConnectionLimit) GetMaxCount() int { return l.maxCount }

// CountConnections returns the number of open connections that are not refused.
func (l *ConnectionLimit) CountConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unauthenticated.Len() + l.authenticated.Len()
}

type slotKey struct{}

// AdmitSocket must precede the listener's next accept. It returns a context for GetSlot.
func (l *ConnectionLimit) AdmitSocket(ctx context.Context, socket io.Closer) context.Context {
	slot, queue := &Slot{limit: l, socket: socket}, &l.unauthenticated
	var evicted *Slot
	l.mutex.Lock()
	if slot.IsRefused = l.authenticated.Len() >= l.maxCount; slot.IsRefused {
		queue = &l.refused
	}
	if slot.IsRefused && queue.Len() > l.maxCount/refusalDivisor || !slot.IsRefused && queue.Len()+l.authenticated.Len()+l.closing.Len() >= l.maxCount {
		oldest := queue.Front()
		if !slot.IsRefused && l.closing.Len() > 0 {
			oldest = l.closing.Front()
		}
		evicted = oldest.Value.(*Slot)
		evicted.moveTo(nil)
	}
	slot.moveTo(queue)
	l.mutex.Unlock()
	if evicted != nil {
		evicted.closeSocket()
	}
	return context.WithValue(ctx, slotKey{}, slot)
}

// DeferredCloser is a socket whose descriptor can outlive Close.
type DeferredCloser interface {
	// AfterClose follows Close. It calls onClosed, which must not block, once the descriptor is released.
	AfterClose(onClosed func())
	// Abort releases the descriptor without waiting.
	Abort()
}

func (s *Slot) closeSocket() {
	_ = s.socket.Close()
	if socket, isDeferred := s.socket.(DeferredCloser); isDeferred {
		socket.Abort()
	}
}

// GetSlot returns the Slot of the connection of ctx, or nil.
func GetSlot(ctx context.Context) *Slot {
	slot, _ := ctx.Value(slotKey{}).(*Slot)
	return slot
}

func (s *Slot) moveTo(queue *list.List) {
	if s.queue != nil {
		s.queue.Remove(s.element)
	}
	s.queue = queue
	if queue != nil {
		s.element = queue.PushBack(s)
	}
	if !s.isUnauthenticated() {
		s.setCharge(0)
		s.endHandshakeWait()
	}
}

// isUnauthenticated requires the limit's mutex. It is false once the socket is closed.
func (s *Slot) isUnauthenticated() bool {
	return s.queue == &s.limit.unauthenticated || s.queue == &s.limit.refused
}

// MarkAuthenticated keeps the connection from being replaced. Without security, its first request counts
// as its authentication. s may be nil.
func (s *Slot) MarkAuthenticated() {
	if s == nil {
		return
	}
	s.limit.mutex.Lock()
	defer s.limit.mutex.Unlock()
	if s.queue == &s.limit.unauthenticated {
		s.moveTo(&s.limit.authenticated)
	}
}

// Release follows the call of the socket's Close. A DeferredCloser keeps its part until it is closed or replaced.
func (s *Slot) Release() {
	socket, isDeferred := s.socket.(DeferredCloser)
	if !isDeferred || s.IsRefused {
		s.moveIfOpen(nil)
		return
	}
	s.moveIfOpen(&s.limit.closing)
	socket.AfterClose(func() { s.moveIfOpen(nil) })
}

func (s *Slot) moveIfOpen(queue *list.List) {
	s.limit.mutex.Lock()
	defer s.limit.mutex.Unlock()
	if s.queue != nil {
		s.moveTo(queue)
	}
}
