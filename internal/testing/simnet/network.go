// Package simnet is an in-memory wire.Network for tests. Its connections are buffered like TCP's and
// block only on condition variables and timers, so they work on the virtual time of a testing/synctest
// bubble. A Host is one process on the Network, and can be delayed, limited, cut off, paused, killed or powered off.
package simnet

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Link is the condition of the traffic from one host to another.
type Link struct {
	// Each write arrives after Delay plus a uniformly distributed part of Jitter, in order.
	Delay, Jitter time.Duration
	// IsCut holds every byte, and the end of the stream, until it is false again.
	IsCut bool

	changedAt time.Time
}

// packetQueue is the tail-drop queue of one host.
type packetQueue struct {
	mutex  sync.Mutex
	limit  PacketLimit
	idleAt time.Time
}

// Network connects dialers to the listeners of the same Network. Any string is an address.
type Network struct {
	defaultHost *Host

	mutex     sync.Mutex
	listeners map[string]*listener
	// owners are the hosts that last listened on each address.
	owners map[string]*Host
	links  map[[2]string]*atomic.Pointer[Link]
	queues map[string]*packetQueue
	conns  []*conn
	// changed is closed and replaced after each change of a link or a host.
	changed chan struct{}
}

// New returns a Network without listeners, delays or faults.
func New() *Network {
	n := &Network{
		listeners: map[string]*listener{}, owners: map[string]*Host{}, links: map[[2]string]*atomic.Pointer[Link]{},
		queues: map[string]*packetQueue{}, changed: make(chan struct{}),
	}
	n.defaultHost = n.NewHost("dialer")
	return n
}

// Listen implements wire.Network, on a host that never fails.
func (n *Network) Listen(ctx context.Context, listenAddress string) (net.Listener, error) {
	return n.defaultHost.Listen(ctx, listenAddress)
}

// Dial implements wire.Network, on a host that never fails.
func (n *Network) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	return n.defaultHost.Dial(ctx, remoteAddress)
}

// SetLinks sets the Link between every two of hostNames. It also applies to the bytes in flight.
func (n *Network) SetLinks(hostNames []string, getLink func(from, to string) Link) {
	n.update(func() {
		for _, c := range n.conns {
			c.input.update(c.input.recordArrivals)
		}
		for _, from := range hostNames {
			for _, to := range hostNames {
				current, next := n.getLink(from, to), getLink(from, to)
				next.changedAt = current.Load().changedAt
				if next != *current.Load() {
					next.changedAt = time.Now()
					current.Store(&next)
				}
			}
		}
	})
}

// getLink needs the mutex.
func (n *Network) getLink(from, to string) *atomic.Pointer[Link] {
	link := n.links[[2]string{from, to}]
	if link == nil {
		link = new(atomic.Pointer[Link])
		link.Store(&Link{})
		n.links[[2]string{from, to}] = link
	}
	return link
}

// update runs modify under the mutex, and then wakes every blocked dial, read and write.
func (n *Network) update(modify func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	modify()
	close(n.changed)
	n.changed = make(chan struct{})
	for _, c := range n.conns {
		c.input.update(func() {})
		c.output.update(func() {})
	}
}

// addConns needs the mutex.
func (n *Network) addConns(added ...*conn) {
	if len(n.conns)+len(added) > cap(n.conns) {
		n.conns = slices.DeleteFunc(n.conns, func(c *conn) bool { return c.isClosed.Load() })
	}
	n.conns = append(n.conns, added...)
}

type address string

func (address) Network() string  { return "simnet" }
func (a address) String() string { return string(a) }

type listener struct {
	host    *Host
	address address
	backlog chan net.Conn
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	return l.closeLocked()
}

func (l *listener) closeLocked() error {
	listeners := l.host.network.listeners
	if listeners[string(l.address)] != l {
		return net.ErrClosed
	}
	delete(listeners, string(l.address))
	close(l.backlog)
	for unaccepted := range l.backlog {
		_ = unaccepted.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
