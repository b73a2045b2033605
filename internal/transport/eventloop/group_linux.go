package eventloop

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/threads"
)

const (
	maxLoopCount = 64
	// The number of loops in use follows their load in each balanceInterval. It doubles above a load of
	// maxLoadPercent, and falls by one if the others would then have less than minLoadPercent.
	balanceInterval                = 20 * time.Millisecond
	minLoadPercent, maxLoadPercent = 50, 75
	// A process on one thread keeps it up to this load, because the others cost wakeups for a whole second.
	maxSoleThreadLoadPercent = 90
)

var origin = time.Now()

// Group runs as few loops as its load needs, and at most one for each processor. Its zero value is ready for use. The
// loops end with the last socket.
type Group struct {
	// GetMaxDelay, if set before the first Adopt, returns how long an event of a sparse socket may wait for others.
	GetMaxDelay func() time.Duration
	// GetMinDelay, if set, returns the lower limit that applies once enough events share each wakeup.
	GetMinDelay func() time.Duration

	// sockets is indexed by descriptor. An event for a closed one finds nil, or another socket that ignores it.
	sockets atomic.Pointer[[]atomic.Pointer[Socket]]
	// activeCount is the number of loops over which the sockets are spread.
	activeCount atomic.Uint32
	// balancedAt counts from origin.
	balancedAt atomic.Int64
	loops      [maxLoopCount]atomic.Pointer[loop]

	mutex       sync.Mutex
	socketCount int
	lastID      uint32
}

// Adopt closes tcp, and returns a Socket of the same connection. Without a spare descriptor it returns tcp instead.
func (g *Group) Adopt(tcp *net.TCPConn) net.Conn {
	s := &Socket{group: g, localAddress: tcp.LocalAddr(), remoteAddress: tcp.RemoteAddr()}
	s.input.wakeups, s.output.wakeups = make(chan bool, 1), make(chan bool, 1)
	s.referenceCount.Store(1)
	raw, err := tcp.SyscallConn()
	if err != nil {
		return tcp
	}
	controlErr := raw.Control(func(fd uintptr) { s.descriptor, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if cmp.Or(controlErr, err) != nil {
		return tcp
	}
	if g.addSocket(s) != nil {
		s.release()
		return tcp
	}
	_ = tcp.Close()
	return s
}

func (g *Group) addSocket(s *Socket) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.socketCount++
	g.lastID++
	sockets := *cmp.Or(g.sockets.Load(), new([]atomic.Pointer[Socket]))
	if s.descriptor >= len(sockets) {
		grown := make([]atomic.Pointer[Socket], 2*s.descriptor+1)
		for i := range sockets {
			grown[i].Store(sockets[i].Load())
		}
		sockets = grown
		g.sockets.Store(&grown)
	}
	if g.activeCount.Load() == 0 {
		if err := g.activateLoopsLocked(1); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.id = g.lastID
	sockets[s.descriptor].Store(s)
	first := g.loops[0].Load()
	return first.moveSocket(s, first.descriptor)
}

// removeSocket precedes the close of its descriptor.
func (g *Group) removeSocket(s *Socket) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	(*g.sockets.Load())[s.descriptor].Store(nil)
	if g.socketCount--; g.socketCount > 0 {
		return
	}
	g.activeCount.Store(0)
	for i := range g.loops {
		if l := g.loops[i].Swap(nil); l != nil {
			// Close waits for the loop, which can be the caller.
			go func() { _ = l.file.Close() }()
		}
	}
}

func (g *Group) activateLoopsLocked(count int) error {
	for i := range count {
		if g.loops[i].Load() != nil {
			continue
		}
		l, err := newLoop()
		if err != nil {
			return err
		}
		g.loops[i].Store(l)
		go l.run(g)
	}
	g.activeCount.Store(uint32(count))
	return nil
}

// balanceLoops follows each round. Each socket moves at its next event.
func (g *Group) balanceLoops(now time.Duration) {
	balancedAt := g.balancedAt.Load()
	interval := now - time.Duration(balancedAt)
	if interval < balanceInterval || !g.balancedAt.CompareAndSwap(balancedAt, int64(now)) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var totalPercent, highestPercent int
	for i := 0; i < maxLoopCount && g.loops[i].Load() != nil; i++ {
		percent := int(100 * g.loops[i].Load().busyTime.Swap(0) / int64(interval))
		totalPercent, highestPercent = totalPercent+percent, max(highestPercent, percent)
	}
	switch count := int(g.activeCount.Load()); {
	case count == 0:
	case highestPercent > maxLoadPercent && (threads.IsBusy() || highestPercent > maxSoleThreadLoadPercent):
		// A failure leaves the count as it is.
		_ = g.activateLoopsLocked(min(2*count, threads.Expand(), maxLoopCount))
	case totalPercent < (count-1)*minLoadPercent:
		g.activeCount.Store(uint32(count - 1))
	}
}

// rebalanceSocket runs on the loop of s, which is open and locked. A socket returns from the coalescer at its next event.
func (g *Group) rebalanceSocket(s *Socket, now time.Duration) {
	next := g.loops[s.id%g.activeCount.Load()].Load()
	descriptor := next.descriptor
	if c := &next.coalescer; next == s.loop && !s.gaps.isRapid && c.acceptsSocket(now, s.pollDescriptor == c.descriptor) {
		descriptor = c.descriptor
	}
	if descriptor != s.pollDescriptor {
		_ = next.moveSocket(s, descriptor) // After a failure s stays where it is.
	}
}
