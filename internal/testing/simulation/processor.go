package simulation

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// The work of each event, as the CPU time that it takes on a machine of slowdown 1. Only the patched
// runtime counts wakeups and unlocks, which stand for the computation between two network calls.
const (
	packetWork = 10 * time.Microsecond
	byteWork   = 10 * time.Nanosecond
	wakeupWork = 3 * time.Microsecond
	unlockWork = 500 * time.Nanosecond
)

// processor is the one core of a process. Each read and write of a connection waits until the core has
// done all earlier work and its own, so a process that is offered more than it can do builds queues.
type processor struct {
	// These are time.Duration values. eventWork is the part of totalWork that the runtime has counted.
	totalWork, eventWork atomic.Int64
	packetCount          atomic.Int64
	// busyUntil is in Unix nanoseconds.
	busyUntil atomic.Int64
}

// chargePacket waits for the work of one packet, and for that of the events since the previous one.
func (p *process) chargePacket(byteCount int) {
	slowdown := p.machine.slowdown.Load()
	wakeupCount, unlockCount := countProcessEvents(p.id)
	eventWork := wakeupCount*int64(wakeupWork) + unlockCount*int64(unlockWork)
	work := int64(packetWork) + int64(byteCount)*int64(byteWork) + eventWork - p.eventWork.Swap(eventWork)
	p.totalWork.Add(work)
	p.packetCount.Add(1)
	if slowdown == nil {
		return
	}
	now := time.Now().UnixNano()
	doneAt := max(now, p.busyUntil.Load()) + int64(float64(work)**slowdown)
	p.busyUntil.Store(doneAt)
	remaining := time.Duration(doneAt - now)
	// A large write can outlast the slowdown, and then continues at full speed.
	for remaining > time.Second && watch.Sleep(p.ctx, time.Second) {
		if remaining -= time.Second; p.machine.slowdown.Load() == nil {
			remaining = time.Duration(float64(remaining) / *slowdown)
			p.busyUntil.Store(0)
			break
		}
	}
	watch.Sleep(p.ctx, remaining)
}

// Dial implements wire.Network.
func (p *process) Dial(ctx context.Context, address string) (net.Conn, error) {
	return p.meterConnection(p.host.Dial(ctx, address))
}

// Listen implements wire.Network.
func (p *process) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := p.host.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return meteredListener{listener, p}, nil
}

func (p *process) meterConnection(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &meteredConn{conn.(timestampedConn), p}, nil
}

type meteredListener struct {
	net.Listener
	process *process
}

func (l meteredListener) Accept() (net.Conn, error) {
	return l.process.meterConnection(l.Listener.Accept())
}

type timestampedConn interface {
	net.Conn
	GetArrivalTime() time.Time
	GetInputWait() time.Duration
}

type meteredConn struct {
	timestampedConn
	process *process
}

func (c *meteredConn) Read(data []byte) (int, error) {
	byteCount, err := c.timestampedConn.Read(data)
	if byteCount > 0 {
		c.process.chargePacket(byteCount)
	}
	return byteCount, err
}

func (c *meteredConn) Write(data []byte) (int, error) {
	c.process.chargePacket(len(data))
	return c.timestampedConn.Write(data)
}
