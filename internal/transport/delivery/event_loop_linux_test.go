package delivery

import (
	"bytes"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// echoReceiver returns its input. It is full while the socket has no room for that.
type echoReceiver struct {
	conn           *Conn
	buffer, output []byte
}

func (r *echoReceiver) AcquireBuffer() []byte { return r.buffer }

func (r *echoReceiver) ConsumeInput(byteCount int, _ bool) error {
	r.output = r.buffer[:byteCount]
	return nil
}

func (r *echoReceiver) FinishInput() (bool, error) {
	byteCount, err := r.conn.TryWrite(r.output)
	r.output = r.output[byteCount:]
	return len(r.output) > 0, err
}

func (r *echoReceiver) WaitForSpace() error {
	_, err := r.conn.Write(r.output)
	return err
}

// startEcho returns a connection of poller, and the result of its Receive.
func startEcho(t *testing.T, poller *Poller) (*connPair, <-chan error) {
	p, result := connectPair(t, poller, func(_ *net.TCPConn, accepted net.Conn) net.Conn { return accepted }), make(chan error, 1)
	require.IsType(t, &polledConn{}, p.server.Conn)
	go func() { result <- p.server.Receive(&echoReceiver{conn: p.server, buffer: make([]byte, 64)}) }()
	return p, result
}

func (p *connPair) assertEcho(t *testing.T, byteCount int) bool {
	expected, actual := make([]byte, byteCount), make([]byte, byteCount)
	_, _ = rand.Read(expected)
	for part := range slices.Chunk(expected, 1+mathrand.IntN(byteCount)) {
		_, _ = p.client.Write(part)
	}
	_, err := io.ReadFull(p.client, actual)
	return assert.NoError(t, err) && assert.True(t, bytes.Equal(expected, actual))
}

// Messages around the buffer's size pass the input between the loop and the goroutine all the time.
func TestNoInputIsLostBetweenLoopAndGoroutine(t *testing.T) {
	var roundCount atomic.Int64
	poller := &Poller{PrepareRound: func([]Receiver) { roundCount.Add(1) }}
	var clients sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		p, result := startEcho(t, poller)
		clients.Go(func() {
			for i := 0; i < 200 || roundCount.Load() == 0; i++ {
				if !p.assertEcho(t, 1+mathrand.IntN(150)) {
					return
				}
			}
			assert.NoError(t, p.client.CloseWrite())
			assert.ErrorIs(t, <-result, io.EOF)
			assert.NoError(t, p.server.Close())
		})
	}
	clients.Wait()
	require.Equal(t, []*eventLoop{nil}, slices.Compact(poller.loops), "a loop ends with its last connection")
}

func TestBlockedConnectionDoesNotDelayItsLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	poller := new(Poller)
	blocked, blockedResult := startEcho(t, poller)
	other, otherResult := startEcho(t, poller)
	for err := error(nil); err == nil; {
		require.NoError(t, blocked.client.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, err = blocked.client.Write(make([]byte, 64<<10))
	}
	require.Eventually(t, blocked.server.Conn.(*polledConn).isWriting.Load, 10*time.Second, time.Millisecond)
	other.assertEcho(t, 10)
	blocked.server.Abort()
	require.ErrorIs(t, <-blockedResult, net.ErrClosed)
	other.assertEcho(t, 10)
	other.server.Abort()
	require.ErrorIs(t, <-otherResult, net.ErrClosed)
}
