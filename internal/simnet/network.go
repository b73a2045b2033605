// Package simnet is an in-memory wire.Network for tests. Its connections are buffered like TCP's and
// block only on channels and timers, so they work on the virtual time of a testing/synctest bubble.
package simnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
)

const acceptBacklog = 1024

// Network connects dialers to the listeners of the same Network. Any string is an address.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*listener
}

// New returns a Network without listeners.
func New() *Network { return &Network{listeners: map[string]*listener{}} }

// Listen implements wire.Network.
func (n *Network) Listen(_ context.Context, listenAddress string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[listenAddress] != nil {
		return nil, fmt.Errorf("listen on address=%s: %w", listenAddress, syscall.EADDRINUSE)
	}
	l := &listener{network: n, address: address(listenAddress), backlog: make(chan net.Conn, acceptBacklog)}
	n.listeners[listenAddress] = l
	return l, nil
}

// Dial implements wire.Network.
func (n *Network) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[remoteAddress]
	if l == nil || len(l.backlog) == acceptBacklog {
		return nil, fmt.Errorf("dial address=%s: %w", remoteAddress, syscall.ECONNREFUSED)
	}
	outbound, inbound := newPipe(), newPipe()
	l.backlog <- &conn{input: outbound, output: inbound, local: l.address, remote: dialerAddress}
	return &conn{input: inbound, output: outbound, local: dialerAddress, remote: l.address}, nil
}

type address string

const dialerAddress address = "dialer:0"

func (address) Network() string  { return "simnet" }
func (a address) String() string { return string(a) }

type listener struct {
	network *Network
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
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.listeners[string(l.address)] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, string(l.address))
	close(l.backlog)
	for unaccepted := range l.backlog {
		_ = unaccepted.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
