package descriptors

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type flaggedSocket struct{ isClosed atomic.Bool }

func (s *flaggedSocket) Close() error {
	s.isClosed.Store(true)
	return nil
}

func TestLargeChargesReplaceNoOrdinaryHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := NewConnectionLimit(1 << 20)
		admitSocket := func(byteCount int) (*Slot, *flaggedSocket) {
			socket := new(flaggedSocket)
			slot := GetSlot(limit.AdmitSocket(t.Context(), socket))
			require.True(t, slot.ChargeMemory(byteCount))
			return slot, socket
		}
		authenticated, authenticatedSocket := admitSocket(maxChargeBytes)
		authenticated.MarkAuthenticated()
		require.False(t, authenticated.ChargeMemory(1))
		_, ordinary := admitSocket(maxSmallChargeBytes)
		_, oldestLarge := admitSocket(maxChargeBytes)
		for range 10 * MaxUnauthenticatedBytes / maxChargeBytes {
			admitSocket(maxChargeBytes)
		}
		synctest.Wait()
		require.True(t, oldestLarge.isClosed.Load())
		require.False(t, ordinary.isClosed.Load())
		require.Equal(t, 1+MaxUnauthenticatedBytes/maxChargeBytes, limit.CountConnections())

		var newest *flaggedSocket
		for range MaxUnauthenticatedBytes / maxSmallChargeBytes {
			_, newest = admitSocket(maxSmallChargeBytes)
		}
		synctest.Wait()
		require.True(t, ordinary.isClosed.Load())
		require.False(t, newest.isClosed.Load() || authenticatedSocket.isClosed.Load())
	})
}

// connectSlot returns the slot of a new connection, and the socket of its peer.
func connectSlot(t *testing.T, limit *ConnectionLimit) (*Slot, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return GetSlot(limit.AdmitSocket(t.Context(), accepted)), dialed
}

func TestHandshakeOfAClosedPeerIsDropped(t *testing.T) {
	slot, peer := connectSlot(t, NewConnectionLimit(1))
	require.NoError(t, slot.WaitForHandshakeTurn(t.Context()))
	require.NoError(t, peer.Close())
	_, _ = slot.socket.(net.Conn).Read(make([]byte, 1))
	require.ErrorIs(t, slot.WaitForHandshakeTurn(t.Context()), errPeerClosed)
}

func TestWaitingHandshakeEndsWithItsContextOrItsReplacement(t *testing.T) {
	limit := NewConnectionLimit(1)
	limit.handshakes.isDispatching = true // No handshake gets a turn.
	slot, _ := connectSlot(t, limit)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, slot.WaitForHandshakeTurn(ctx), context.DeadlineExceeded)
	require.Zero(t, limit.handshakes.waiting.Len())
	results := make(chan error)
	go func() { results <- slot.WaitForHandshakeTurn(t.Context()) }()
	connectSlot(t, limit)
	require.ErrorIs(t, <-results, errReplaced)
}

func TestBacklogSpacesHandshakes(t *testing.T) {
	const handshakeCount = 20
	limit := NewConnectionLimit(handshakeCount)
	limit.HasBacklog = func() bool { return true }
	startedAt, results := time.Now(), make(chan error)
	for range handshakeCount {
		slot, _ := connectSlot(t, limit)
		go func() { results <- slot.WaitForHandshakeTurn(t.Context()) }()
	}
	for range handshakeCount {
		require.NoError(t, <-results)
	}
	require.GreaterOrEqual(t, time.Since(startedAt), handshakeCount*backlogHandshakeInterval)
}
