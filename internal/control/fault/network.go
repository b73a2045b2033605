package fault

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	transferBytes = 64 << 10
	// lingerTimeout bounds how long a closed connection keeps bytes that it cannot deliver.
	lingerTimeout = time.Minute
)

// errLinkHealed ends the queued part of a connection's input. It never reaches the caller.
var errLinkHealed = errors.New("link healed")

// WrapNetwork returns inner with the node's delays and partitions. The dialer of a connection
// applies them in both directions, so listeners and outside clients are untouched.
func (i *Injector) WrapNetwork(inner wire.Network, placement *watch.Value[*topology.Map]) wire.Network {
	return &network{Network: inner, injector: i, placement: placement}
}

type network struct {
	wire.Network
	injector  *Injector
	placement *watch.Value[*topology.Map]
}

func (n *network) Dial(ctx context.Context, address string) (net.Conn, error) {
	peers := n.placement.Load().SelectNodes(func(node *topology.Node) bool {
		return address == node.NodeAddress || address == node.RESPAddress
	})
	if len(peers) == 0 {
		return n.Network.Dial(ctx, address)
	}
	if err := n.waitForRoundTrip(ctx, peers[0].Name); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	socket, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return newConn(n.injector, socket, peers[0].Name), nil
}

// waitForRoundTrip stands for the TCP handshake: it takes one round trip and hangs in a partition.
func (n *network) waitForRoundTrip(ctx context.Context, peer string) error {
	startedAt := time.Now()
	for {
		applied, replaced := n.injector.watchState()
		outbound, inbound := applied.state.getLink(n.injector.name, peer), applied.state.getLink(peer, n.injector.name)
		var due <-chan time.Time
		remaining := outbound.Duration + inbound.Duration - time.Since(startedAt)
		if !outbound.isCut {
			if remaining <= 0 {
				return nil
			}
			due = time.After(remaining)
		}
		select {
		case <-due:
		case <-replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// conn uses its socket directly while a direction is healthy, and otherwise through a delayQueue
// with one goroutine. It supports one reader and one writer at a time, and no deadlines.
type conn struct {
	net.Conn
	inbound, outbound *delayQueue

	// userContext ends at Close. socketContext ends later, when the queued output is delivered.
	userContext, socketContext context.Context
	closeUser, closeSocket     context.CancelFunc

	// isReceiving says that Read takes its bytes from inbound.
	isReceiving bool
	// healthy is the memory of ReceiveInput.
	healthy    healthyReceiver
	senderOnce sync.Once
	// unsentBytes counts queued bytes until the socket has taken them.
	unsentBytes atomic.Int64
}

func newConn(injector *Injector, socket net.Conn, peer string) *conn {
	c := &conn{Conn: socket}
	c.socketContext, c.closeSocket = context.WithCancel(injector.ctx)
	c.userContext, c.closeUser = context.WithCancel(c.socketContext)
	context.AfterFunc(c.socketContext, func() { _ = socket.Close() })
	c.inbound = newDelayQueue(injector, peer, injector.name, c.userContext.Done())
	c.outbound = newDelayQueue(injector, injector.name, peer, c.socketContext.Done())
	return c
}

func (c *conn) Read(data []byte) (int, error) {
	if c.userContext.Err() != nil {
		return 0, net.ErrClosed
	}
	if len(data) == 0 {
		return 0, nil
	}
	if !c.isReceiving {
		// A fault can begin while this call blocks, so the link is checked afterwards.
		byteCount, err := c.Conn.Read(data)
		if c.userContext.Err() != nil {
			return 0, net.ErrClosed
		}
		if c.inbound.isHealthy() {
			return byteCount, err
		}
		c.startQueueing(data[:byteCount], err)
	}
	byteCount, err := c.inbound.pop(data)
	if errors.Is(err, errLinkHealed) {
		c.inbound.clear()
		c.isReceiving = false
		return c.Read(data)
	}
	return byteCount, err
}

// startQueueing takes the result of the first read on an unhealthy link.
func (c *conn) startQueueing(data []byte, err error) {
	c.inbound.push(data, err)
	c.isReceiving = true
	if err == nil {
		go c.receive()
	}
}

// ReceiveInput implements wire.EventSocket while the link is healthy.
func (c *conn) ReceiveInput(receiver wire.Receiver, turns *memory.Turns) error {
	for {
		if c.isReceiving || c.userContext.Err() != nil {
			byteCount, err := c.Read(receiver.AcquireBuffer())
			if step := receiver.ConsumeInput(byteCount); step == wire.StepStop || err != nil {
				return err
			}
			continue
		}
		c.healthy = healthyReceiver{Receiver: receiver, inbound: c.inbound}
		err := wire.ReceiveInput(c.Conn, &c.healthy, turns)
		if c.userContext.Err() != nil {
			return net.ErrClosed
		}
		if !c.healthy.hasFailed {
			return err
		}
		c.startQueueing(c.healthy.withheld, err)
	}
}

// healthyReceiver passes input on until a read finds the link unhealthy.
type healthyReceiver struct {
	wire.Receiver
	inbound          *delayQueue
	buffer, withheld []byte
	hasFailed        bool
}

func (r *healthyReceiver) AcquireBuffer() []byte {
	r.buffer = r.Receiver.AcquireBuffer()
	return r.buffer
}

func (r *healthyReceiver) ConsumeInput(byteCount int) wire.ReceiveStep {
	data := r.buffer[:byteCount]
	if r.buffer = nil; r.inbound.isHealthy() {
		return r.Receiver.ConsumeInput(byteCount)
	}
	r.withheld, r.hasFailed = slices.Clone(data), true
	r.Receiver.ConsumeInput(0)
	return wire.StepStop
}

// GetArrivalTime implements wire.ArrivalTimer. Delayed input has no time, because its delay stands for the network's.
func (c *conn) GetArrivalTime() time.Time {
	if timer, hasTimestamps := c.Conn.(wire.ArrivalTimer); hasTimestamps && !c.isReceiving {
		return timer.GetArrivalTime()
	}
	return time.Time{}
}

// receive timestamps bytes as they arrive. Once the link is healthy it returns the socket to Read.
func (c *conn) receive() {
	buffer := make([]byte, transferBytes)
	for c.inbound.waitForSpace(c.userContext.Done()) {
		byteCount, err := c.Conn.Read(buffer)
		if err == nil && c.inbound.isHealthy() && c.inbound.isEmpty() {
			err = errLinkHealed
		}
		c.inbound.push(buffer[:byteCount], err)
		if err != nil {
			return
		}
	}
}

func (c *conn) Write(data []byte) (writtenBytes int, err error) {
	if c.userContext.Err() != nil {
		return 0, net.ErrClosed
	}
	if c.unsentBytes.Load() == 0 && c.outbound.isHealthy() {
		return c.Conn.Write(data)
	}
	for writtenBytes < len(data) {
		if !c.outbound.waitForSpace(c.userContext.Done()) {
			return writtenBytes, net.ErrClosed
		}
		writtenBytes += c.queueOutput(data[writtenBytes:])
	}
	return writtenBytes, nil
}

// TryWrite implements wire.TryWriter.
func (c *conn) TryWrite(data []byte) (int, error) {
	switch {
	case c.userContext.Err() != nil:
		return 0, nil
	case c.unsentBytes.Load() == 0 && c.outbound.isHealthy():
		return wire.TryWrite(c.Conn, data)
	}
	if link, _ := c.outbound.watchLink(); !c.outbound.hasSpace(link.Delay) {
		return 0, nil
	}
	return c.queueOutput(data), nil
}

// queueOutput takes up to minWindowBytes of data.
func (c *conn) queueOutput(data []byte) (byteCount int) {
	c.startSender()
	data = data[:min(len(data), minWindowBytes)]
	c.unsentBytes.Add(int64(len(data)))
	c.outbound.push(data, nil)
	return len(data)
}

func (c *conn) startSender() { c.senderOnce.Do(func() { go c.send() }) }

// send delivers due output. After a write error it discards output, and the reader sees the peer's
// close when that is due.
func (c *conn) send() {
	defer c.closeSocket()
	buffer := make([]byte, transferBytes)
	for {
		byteCount, err := c.outbound.pop(buffer)
		if err != nil {
			return
		}
		_, _ = c.Conn.Write(buffer[:byteCount])
		c.unsentBytes.Add(-int64(byteCount))
	}
}

// Close returns at once. The peer sees the end of the stream after the queued output.
func (c *conn) Close() error {
	if c.userContext.Err() != nil {
		return nil
	}
	c.closeUser()
	if c.unsentBytes.Load() == 0 && c.outbound.isHealthy() {
		c.closeSocket()
		return nil
	}
	// The deadline interrupts a Read that is blocked on the socket.
	_ = c.Conn.SetReadDeadline(time.Now())
	c.outbound.push(nil, io.EOF)
	c.startSender()
	linger := time.AfterFunc(lingerTimeout, c.closeSocket)
	context.AfterFunc(c.socketContext, func() { linger.Stop() })
	return nil
}

func (*conn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*conn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
