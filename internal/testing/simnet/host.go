package simnet

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	acceptBacklog = 1024
	// keepAliveTimeout is how long after a reboot an idle peer learns that its connection is gone.
	keepAliveTimeout = 15 * time.Second
)

// Host is the wire.Network of one process. A restarted process is a new Host of the same name.
type Host struct {
	network *Network
	name    string

	isPaused, isKilled, isPoweredOff atomic.Bool
	// hasRebooted says that the machine answers the connections of this Host with a reset.
	hasRebooted atomic.Bool
}

// NewHost returns a running Host. Its dialed connections have the local address "name:0".
func (n *Network) NewHost(name string) *Host { return &Host{network: n, name: name} }

// SetPaused blocks or releases the host's reads, writes and dials. Its listeners still complete handshakes.
func (h *Host) SetPaused(isPaused bool) { h.network.update(func() { h.isPaused.Store(isPaused) }) }

// Kill closes the host's listeners and connections, as the kernel does for a process that has ended.
func (h *Host) Kill() { h.network.update(h.closeSockets) }

// PowerOff is Kill without a sign to any peer: connections and dials stay silent until Reboot.
func (h *Host) PowerOff() {
	h.network.update(func() {
		h.isPoweredOff.Store(true)
		h.closeSockets()
	})
}

// Reboot follows PowerOff. A peer's connection is reset at its next write or blocked one, as after a
// retransmission, or else after keepAliveTimeout.
func (h *Host) Reboot() {
	h.network.update(func() { h.hasRebooted.Store(true) })
	time.AfterFunc(keepAliveTimeout, h.ResetConnections)
}

// ResetConnections discards the bytes in flight and fails both ends of the host's connections.
func (h *Host) ResetConnections() {
	h.network.update(func() {
		for _, c := range h.network.conns {
			if c.output.sender == h || c.output.receiver == h {
				c.reset()
			}
		}
	})
}

func (h *Host) closeSockets() {
	h.isKilled.Store(true)
	h.isPaused.Store(false)
	for _, c := range h.network.conns {
		if c.output.sender == h {
			_ = c.Close()
		}
	}
	for _, l := range h.network.listeners {
		if l.host == h {
			_ = l.closeLocked()
		}
	}
}

// Listen implements wire.Network.
func (h *Host) Listen(_ context.Context, listenAddress string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case h.isKilled.Load():
		return nil, net.ErrClosed
	case n.listeners[listenAddress] != nil:
		return nil, fmt.Errorf("listen on address=%s: %w", listenAddress, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address(listenAddress), backlog: make(chan net.Conn, acceptBacklog)}
	n.listeners[listenAddress], n.owners[listenAddress] = l, h
	return l, nil
}

// Dial implements wire.Network. It takes one round trip, and hangs while the peer is unreachable.
func (h *Host) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	n := h.network
	if !h.exchangeSYN(ctx, remoteAddress) {
		return nil, ctx.Err()
	}
	for startedAt := time.Now(); ctx.Err() == nil; {
		n.mutex.Lock()
		roundTrip, isReachable := h.findRoute(remoteAddress)
		var due <-chan time.Time
		if remaining := roundTrip - time.Since(startedAt); isReachable && remaining <= 0 {
			defer n.mutex.Unlock()
			return h.connect(remoteAddress)
		} else if isReachable {
			due = time.After(remaining)
		}
		changed := n.changed
		n.mutex.Unlock()
		select {
		case <-due:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (h *Host) findRoute(remoteAddress string) (roundTrip time.Duration, isReachable bool) {
	peer := h.network.owners[remoteAddress]
	if peer == nil {
		return 0, !h.isPaused.Load()
	}
	outbound, inbound := h.network.getLink(h.name, peer.name).Load(), h.network.getLink(peer.name, h.name).Load()
	isPeerOff := peer.isPoweredOff.Load() && !peer.hasRebooted.Load()
	return outbound.Delay + inbound.Delay, !outbound.IsCut && !inbound.IsCut && !isPeerOff && !h.isPaused.Load()
}

func (h *Host) connect(remoteAddress string) (net.Conn, error) {
	l := h.network.listeners[remoteAddress]
	if l == nil || len(l.backlog) == acceptBacklog || h.isKilled.Load() {
		return nil, fmt.Errorf("dial address=%s: %w", remoteAddress, syscall.ECONNREFUSED)
	}
	outbound, inbound := newPipe(h, l.host), newPipe(l.host, h)
	dialed := &conn{input: inbound, output: outbound, local: address(h.name + ":0"), remote: l.address}
	accepted := &conn{input: outbound, output: inbound, local: dialed.remote, remote: dialed.local}
	h.network.addConns(dialed, accepted)
	l.backlog <- accepted
	return dialed, nil
}
