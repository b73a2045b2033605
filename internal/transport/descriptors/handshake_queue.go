package descriptors

import (
	"container/list"
	"context"
	"errors"
	"os"
	"syscall"
	"time"
)

const (
	// A listener starts one handshake in each maxHandshakeInterval even if the process is never idle.
	maxHandshakeInterval = 20 * time.Millisecond
	// During ConnectionLimit.HasBacklog it starts at most one in each backlogHandshakeInterval. An idle thread then
	// shows no spare capacity: the backlog can be that of one event loop, or of the machine.
	backlogHandshakeInterval = 10 * time.Millisecond
)

var (
	errReplaced   = errors.New("a newer connection has replaced this one")
	errPeerClosed = errors.New("the peer closed the connection before its handshake began")
)

// handshakeQueue gives the key exchanges of one listener the processor time that other work leaves. The newest goes
// first, because its caller is the likeliest to wait for the result (journal/bounded-handshakes.md).
type handshakeQueue struct {
	// waiting holds *Slot values, the oldest first.
	waiting       list.List
	isDispatching bool
	// idle belongs to dispatchHandshakes.
	idle idleWaiter
}

// handshakeWait is the state of a Slot in the handshakeQueue. ended is closed when element is removed.
type handshakeWait struct {
	element *list.Element
	ended   chan struct{}
}

// WaitForHandshakeTurn precedes the key exchange of s, and fails if its peer has left. It holds nothing afterwards,
// so a slow peer delays no other. s may be nil.
func (s *Slot) WaitForHandshakeTurn(ctx context.Context) error {
	raw := s.getRawConn()
	if raw == nil {
		return nil
	}
	l, ended := s.limit, make(chan struct{})
	l.mutex.Lock()
	if !s.isUnauthenticated() {
		l.mutex.Unlock()
		return errReplaced
	}
	s.wait = handshakeWait{l.handshakes.waiting.PushBack(s), ended}
	if !l.handshakes.isDispatching {
		l.handshakes.isDispatching = true
		go l.dispatchHandshakes()
	}
	l.mutex.Unlock()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	s.endHandshakeWait()
	isOpen := s.isUnauthenticated()
	l.mutex.Unlock()
	switch {
	case !isOpen:
		return errReplaced
	case hasPeerClosed(raw):
		return errPeerClosed
	}
	return ctx.Err()
}

// endHandshakeWait requires the limit's mutex.
func (s *Slot) endHandshakeWait() {
	if s.wait.element != nil {
		s.limit.handshakes.waiting.Remove(s.wait.element)
		close(s.wait.ended)
		s.wait = handshakeWait{}
	}
}

// dispatchHandshakes runs until none waits.
func (l *ConnectionLimit) dispatchHandshakes() {
	queue := &l.handshakes
	for isDispatching := true; isDispatching; {
		startedAt := time.Now()
		if l.HasBacklog != nil && l.HasBacklog() {
			time.Sleep(backlogHandshakeInterval)
		}
		queue.idle.waitForNetworkPoll()
		l.mutex.Lock()
		for range min(queue.waiting.Len(), 1+int(time.Since(startedAt)/maxHandshakeInterval)) {
			queue.waiting.Back().Value.(*Slot).endHandshakeWait()
		}
		isDispatching = queue.waiting.Len() > 0
		queue.isDispatching = isDispatching
		l.mutex.Unlock()
	}
}

// idleWaiter lowers the priority of a goroutine. Its pipe is opened at its first use, and closed by the garbage collector.
type idleWaiter struct{ reader, writer *os.File }

// waitForNetworkPoll returns after the runtime has polled the network, which it does when a thread has no runnable
// goroutine, and otherwise every 10 ms. Without a descriptor for the pipe it returns at once.
func (w *idleWaiter) waitForNetworkPoll() {
	if w.reader == nil {
		if w.reader, w.writer, _ = os.Pipe(); w.reader == nil {
			return
		}
	}
	raw, _ := w.reader.SyscallConn() // It fails only for a nil file.
	buffer, hasWritten := []byte{0}, false
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if hasWritten {
			_, _ = syscall.Read(int(descriptor), buffer)
			return true
		}
		_, err := w.writer.Write(buffer)
		hasWritten = true
		return err != nil
	})
}

// RawSocket is a socket that wraps a descriptor, and offers it only for inspection.
type RawSocket interface {
	// GetRawConn returns nil if there is no descriptor.
	GetRawConn() syscall.RawConn
}

// getRawConn returns nil for a nil s, and for a simulated socket.
func (s *Slot) getRawConn() (raw syscall.RawConn) {
	if s == nil {
		return nil
	}
	switch socket := s.socket.(type) {
	case RawSocket:
		raw = socket.GetRawConn()
	case syscall.Conn:
		raw, _ = socket.SyscallConn()
	}
	return raw
}

// hasPeerClosed reports whether the input of a socket has ended.
func hasPeerClosed(raw syscall.RawConn) (isClosed bool) {
	err := raw.Control(func(descriptor uintptr) {
		byteCount, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isClosed = err == nil && byteCount == 0 || errors.Is(err, syscall.ECONNRESET)
	})
	return isClosed || err != nil
}
