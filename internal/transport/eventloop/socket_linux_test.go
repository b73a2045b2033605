package eventloop

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectPair(t *testing.T, g *Group) (*Socket, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	s := g.Adopt(accepted.(*net.TCPConn)).(*Socket)
	t.Cleanup(func() { _, _, _ = listener.Close(), peer.Close(), s.Close() })
	return s, peer.(*net.TCPConn)
}

func waitUntilBlocked(t *testing.T, s *Socket, d *direction) {
	require.Eventually(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return d.isWaiting
	}, 10*time.Second, time.Millisecond)
}

func TestSocketIsConn(t *testing.T) {
	var g Group
	s, peer := connectPair(t, &g)
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	go func() {
		_, _ = peer.Write(expected)
		_ = peer.CloseWrite()
	}()
	go func() {
		_, err := io.Copy(s, s)
		assert.NoError(t, err)
		assert.NoError(t, s.CloseWrite())
	}()
	actual, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDeadlineAndCloseEndWaits(t *testing.T) {
	s, peer := connectPair(t, new(Group))
	require.NoError(t, s.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := s.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	// Each direction has its own timer, so this one can still be running.
	_, err = s.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = s.Write(nil)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, s.SetDeadline(time.Time{}))
	results := make(chan error)
	for _, transfer := range []func([]byte) (int, error){s.Read, s.Write} {
		go func() {
			_, err := transfer(make([]byte, 64<<20))
			results <- err
		}()
	}
	waitUntilBlocked(t, s, &s.input)
	waitUntilBlocked(t, s, &s.output)
	require.NoError(t, s.SetLinger(0))
	require.NoError(t, s.Close())
	require.ErrorIs(t, <-results, net.ErrClosed)
	require.ErrorIs(t, <-results, net.ErrClosed)
	_, err = io.ReadAll(peer)
	require.ErrorIs(t, err, unix.ECONNRESET)
}

// serveEcho omits the read that would find s empty. onInput runs in each callback that has read something.
func serveEcho(s *Socket, onInput func()) error {
	buffer := make([]byte, 64)
	return (*rawConn)(s).Read(func(fd uintptr) (isDone bool) {
		byteCount, _ := unix.Read(int(fd), buffer)
		if byteCount > 0 {
			onInput()
			_, _ = s.Write(buffer[:byteCount])
		}
		return byteCount == 0
	})
}

func requestEcho(t *testing.T, peer net.Conn) {
	_ = peer.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = peer.Write([]byte{1})
	_, err := peer.Read(make([]byte, 1))
	assert.NoError(t, err)
}

func TestEchoWhileLoopCountChanges(t *testing.T) {
	var g Group
	var running sync.WaitGroup
	for i := range 3 * maxRoundEvents {
		s, peer := connectPair(t, &g)
		running.Go(func() {
			assert.NoError(t, serveEcho(s, func() {}))
			assert.NoError(t, s.Close())
		})
		running.Go(func() {
			for round := 0; round < 100 && !t.Failed(); round++ {
				if requestEcho(t, peer); round == i {
					g.mutex.Lock()
					assert.NoError(t, g.activateLoopsLocked(1+i%4))
					g.mutex.Unlock()
				}
			}
			_ = peer.Close()
		})
	}
	running.Wait()
	require.Nil(t, g.loops[0].Load())
}

func TestSlowCallbackMovesToItsGoroutine(t *testing.T) {
	s, peer := connectPair(t, new(Group))
	isOnLoop := make(chan bool, 1)
	go func() {
		_ = serveEcho(s, func() {
			stack := make([]byte, 8<<10)
			isOnLoop <- strings.Contains(string(stack[:runtime.Stack(stack, false)]), "runRound")
			time.Sleep(2 * maxSoleInlineDuration)
		})
	}()
	waitUntilBlocked(t, s, &s.input)
	s.mutex.Lock()
	s.isSlow = false
	s.mutex.Unlock()
	for _, expected := range []bool{true, false} {
		requestEcho(t, peer)
		require.Equal(t, expected, <-isOnLoop)
		waitUntilBlocked(t, s, &s.input)
	}
}
