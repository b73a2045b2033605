package delivery

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// Poller receives the input of many connections in one event loop for each processor. A loop works in
// rounds: ConsumeInput of every Receiver, then PrepareRound, then every FinishInput.
// journal/event-loop.md has the measurements.
type Poller struct {
	// PrepareRound, unless it is nil, may look at the work that receivers have postponed. It must not block.
	PrepareRound func(receivers []Receiver)

	// mutex guards loops, in which one without connections is nil.
	mutex sync.Mutex
	loops []*eventLoop
	// parkedAt is when a busy loop last parked.
	parkedAt atomic.Int64
}

// NewConn is the package's NewConn, with a Receive that runs in an event loop if conn is a Linux TCP socket.
// A deadline then applies only to the calls that start after it is set.
func (p *Poller) NewConn(conn net.Conn, nodeClock clock.Clock, onExpired func()) *Conn {
	c := NewConn(conn, nodeClock, onExpired)
	p.adoptSocket(c)
	return c
}
