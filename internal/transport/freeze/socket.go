package freeze

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Socket lets other goroutines wait until its one reader has processed the input that has arrived. The reader
// must process each complete frame before it calls Read again, and must block nowhere else.
type Socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// accelerated is TCPConn, without system calls that wake the scheduler's monitor thread.
	accelerated net.Conn
	// descriptor is polled without a reference, for which concurrent requests would contend. Once it is
	// closed, it can be that of another file, and released ends the wait.
	descriptor int32
	// isReaderBusy is set before the reader takes input, and cleared when it finds no more.
	isReaderBusy atomic.Bool
	// readerIdle is stored after isReaderBusy is cleared.
	readerIdle  *watch.Value[struct{}]
	released    chan struct{}
	releaseOnce sync.Once
}

// NewSocket returns a Socket that reads from conn.
func NewSocket(conn *net.TCPConn) (*Socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{
		TCPConn: conn, raw: raw, accelerated: wire.AccelerateSocket(conn),
		readerIdle: watch.NewValue(struct{}{}), released: make(chan struct{}),
	}
	return s, raw.Control(func(descriptor uintptr) { s.descriptor = int32(descriptor) })
}

func (s *Socket) Write(data []byte) (int, error) { return s.accelerated.Write(data) }

func (s *Socket) Read(data []byte) (byteCount int, err error) {
	err = s.raw.Read(func(uintptr) (isDone bool) {
		hasInput := s.HasUnreadInput()
		if s.isReaderBusy.Store(hasInput); !hasInput {
			s.readerIdle.Store(struct{}{})
		}
		return hasInput
	})
	if err == nil {
		byteCount, err = s.accelerated.Read(data)
	}
	if err != nil {
		s.ReleaseWaiters()
	}
	return byteCount, err
}

// HasUnreadInput also counts the end of the stream. It is false for a nil s.
func (s *Socket) HasUnreadInput() bool { return s != nil && descriptors.IsReadable(s.descriptor) }

// ReleaseWaiters ends every present and future wait. s may be nil.
func (s *Socket) ReleaseWaiters() {
	if s != nil {
		s.releaseOnce.Do(func() { close(s.released) })
	}
}

func (s *Socket) waitForReader() {
	for {
		_, readerIdle := s.readerIdle.Watch()
		// In this order, input that has left the kernel is either processed or shown by isReaderBusy.
		if !s.HasUnreadInput() && !s.isReaderBusy.Load() {
			return
		}
		select {
		case <-readerIdle:
		case <-s.released:
			return
		}
	}
}
