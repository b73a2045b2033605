package delivery

import (
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/eventloop"
)

type connPair struct {
	listener     *Listener
	clock        *pausableClock
	server       *Conn
	client       *net.TCPConn
	expiredCount atomic.Int32
}

// dialPair returns a pair whose server is still in the accept queue of its listener.
func dialPair(t *testing.T) *connPair {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &connPair{clock: &pausableClock{Clock: clock.NewRuntime()}}
	p.listener = NewListener(inner, p.clock, p.clock.Now(), nil, func(string) { p.expiredCount.Add(1) })
	p.listener.Loops = new(eventloop.Group)
	client, err := net.Dial("tcp", inner.Addr().String())
	require.NoError(t, err)
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
	p.client = client.(*net.TCPConn)
	t.Cleanup(func() { _, _ = client.Close(), inner.Close() })
	return p
}

func (p *connPair) acceptServer(t *testing.T) *connPair {
	accepted, err := p.listener.Accept()
	require.NoError(t, err)
	p.server = accepted.(*Conn)
	t.Cleanup(p.server.Abort)
	return p
}

// startSweeps calls Accept until the test ends.
func (p *connPair) startSweeps() {
	go func() { _, _ = p.listener.Accept() }()
}

func newConnPair(t *testing.T) *connPair { return dialPair(t).acceptServer(t) }

// pausableClock jumps ahead, as the clock of a stopped process does.
type pausableClock struct {
	clock.Clock
	// nextPause follows the next reading.
	offset, nextPause atomic.Int64
}

func (c *pausableClock) addPause(duration time.Duration) { c.offset.Add(int64(duration)) }

func (c *pausableClock) Now() clock.Time {
	defer c.offset.Add(c.nextPause.Swap(0))
	return c.Clock.Now() + clock.Time(c.offset.Load())
}

func (p *connPair) setLifetime(lifetime time.Duration) {
	p.server.SetExpiry(p.server.clock.Now().Add(lifetime))
}

// fillSocket writes until the kernel holds bytes that the client has no space for.
func (p *connPair) fillSocket(t *testing.T) (writtenCount int64) {
	for data := make([]byte, 64<<10); ; {
		byteCount, err := p.server.TryWrite(data)
		require.NoError(t, err)
		writtenCount += int64(byteCount)
		if byteCount == 0 {
			time.Sleep(50 * time.Millisecond)
			if sentBytes, _ := p.server.socket.readProgress(uint64(writtenCount)); int64(sentBytes) < writtenCount {
				return writtenCount
			}
		}
	}
}

func (p *connPair) getUserTimeout(t *testing.T) time.Duration {
	var milliseconds int
	require.NoError(t, p.server.socket.raw.Control(func(fd uintptr) {
		milliseconds, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	}))
	return time.Duration(milliseconds) * time.Millisecond
}

func TestExpiredReplyIsNotWritten(t *testing.T) {
	p := newConnPair(t)
	p.setLifetime(-time.Millisecond)
	_, err := p.server.TryWrite([]byte("late"))
	require.ErrorIs(t, err, ErrExpired)
	received, err := io.ReadAll(p.client)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Empty(t, received)
	require.EqualValues(t, 1, p.expiredCount.Load())
}

func TestPauseDuringWriteSendsNothing(t *testing.T) {
	p := newConnPair(t)
	p.setLifetime(time.Minute)
	p.clock.nextPause.Store(int64(time.Hour))
	_, err := p.server.TryWrite([]byte("late"))
	require.ErrorIs(t, err, ErrExpired)
	received, _ := io.ReadAll(p.client)
	require.Empty(t, received)
}

func TestUnreadReplyIsDiscarded(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		p := newConnPair(t)
		p.setLifetime(time.Second)
		writtenCount := p.fillSocket(t)
		p.server.socket.setUserTimeout(0) // The guard must act without the kernel's timeout.
		if isClosed {
			require.NoError(t, p.server.Close())
		}
		require.Eventually(t, func() bool { return p.server.SetDeadline(time.Time{}) != nil }, 10*time.Second, 10*time.Millisecond)
		time.Sleep(20 * time.Millisecond)
		receivedCount, err := io.Copy(io.Discard, p.client)
		require.ErrorIs(t, err, syscall.ECONNRESET, "isClosed=%v", isClosed)
		require.Less(t, receivedCount, writtenCount)
		require.EqualValues(t, 1, p.expiredCount.Load())
	}
}

func TestKilledProcessSendsNoFurtherOutput(t *testing.T) {
	p := newConnPair(t)
	p.setLifetime(time.Minute)
	writtenCount := p.fillSocket(t)
	// This is all that the kernel does for a process that has ended.
	require.NoError(t, p.server.Conn.Close())
	receivedCount, err := io.Copy(io.Discard, p.client)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Less(t, receivedCount, writtenCount)
}

func TestCloseAfterDeliveredReplyIsOrderly(t *testing.T) {
	p := newConnPair(t)
	p.setLifetime(time.Minute)
	_, err := p.server.Write([]byte("reply"))
	require.NoError(t, err)
	require.NoError(t, p.server.Close())
	received, err := io.ReadAll(p.client)
	require.NoError(t, err)
	require.Equal(t, "reply", string(received))
}

func TestBlockedWriteEndsAtExpiry(t *testing.T) {
	p := newConnPair(t)
	p.setLifetime(100 * time.Millisecond)
	_, err := p.server.Write(make([]byte, 32<<20))
	require.Error(t, err)
	require.Eventually(t, func() bool { return p.expiredCount.Load() == 1 }, 10*time.Second, time.Millisecond)
}

func TestDeliveredReplyKeepsConnection(t *testing.T) {
	p := newConnPair(t)
	p.setLifetime(100 * time.Millisecond)
	_, err := p.server.Write([]byte("short-lived"))
	require.NoError(t, err)
	p.setLifetime(time.Minute)
	// The kernel's timeout is still that of the first reply here, so the socket is filled after its check.
	time.Sleep(400 * time.Millisecond)
	writtenCount := p.fillSocket(t) + int64(len("short-lived"))
	time.Sleep(400 * time.Millisecond)
	require.NoError(t, p.server.Close())
	receivedCount, err := io.Copy(io.Discard, p.client)
	require.NoError(t, err)
	require.Equal(t, writtenCount, receivedCount)
	require.Eventually(t, func() bool { return p.server.SetDeadline(time.Time{}) != nil }, 10*time.Second, 10*time.Millisecond)
	require.Zero(t, p.expiredCount.Load())
}

func TestKernelTimeoutFollowsExpiry(t *testing.T) {
	p := newConnPair(t)
	for _, lifetime := range []time.Duration{time.Minute, time.Second} {
		p.setLifetime(lifetime)
		_, err := p.server.TryWrite([]byte("reply"))
		require.NoError(t, err)
		require.InDelta(t, 0.75, float64(p.getUserTimeout(t))/float64(lifetime), 0.25)
	}
	require.Eventually(t, func() bool { return p.getUserTimeout(t) == 0 }, 10*time.Second, 10*time.Millisecond)
}

func TestMarksAreBounded(t *testing.T) {
	var g guard
	for i := range 100_000 {
		now := clock.Time(0).Add(time.Duration(i) * 20 * time.Microsecond)
		g.addMark(mark{endOffset: uint64(i), checkAt: now.Add(2 * time.Second), writtenAt: now})
	}
	require.LessOrEqual(t, len(g.marks), mergeDivisor+1)
	require.EqualValues(t, 2*time.Second, g.marks[0].checkAt, "merging never postpones a check")
}

type collectingReceiver struct{ data []byte }

func (r *collectingReceiver) AcquireBuffer() []byte { return r.data[len(r.data):cap(r.data)] }

func (r *collectingReceiver) ConsumeInput(byteCount int, _ time.Duration) (bool, error) {
	r.data = r.data[:len(r.data)+byteCount]
	return false, nil
}

func (*collectingReceiver) WaitForSpace() error { return nil }

func TestReceiveFindsEndThatArrivedWithData(t *testing.T) {
	p := newConnPair(t)
	_, err := p.client.Write([]byte("last"))
	require.NoError(t, err)
	require.NoError(t, p.client.CloseWrite())
	time.Sleep(20 * time.Millisecond)
	p.startSweeps()
	receiver := &collectingReceiver{data: make([]byte, 0, 100)}
	require.ErrorIs(t, p.server.Receive(receiver, nil), io.EOF)
	require.Equal(t, "last", string(receiver.data))
}

func TestReceiveBufferGrowsWithoutALowWaterMark(t *testing.T) {
	s := newConnPair(t).server.socket
	s.growReceiveBuffer(1 << 20)
	require.NoError(t, s.raw.Control(func(fd uintptr) {
		bufferBytes, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
		lowWaterMark, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		require.GreaterOrEqual(t, bufferBytes, 1<<20)
		require.Equal(t, 1, lowWaterMark)
	}))
}
