package delivery

import (
	"bytes"
	"crypto/rand"
	"io"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// echoReceiver returns its input. It is full while the socket has no space for that.
type echoReceiver struct {
	conn           *Conn
	buffer, output []byte
}

func (r *echoReceiver) AcquireBuffer() []byte { return r.buffer }

func (r *echoReceiver) ConsumeInput(byteCount int, _ time.Duration) (bool, error) {
	writtenCount, err := r.conn.TryWrite(r.buffer[:byteCount])
	r.output = r.buffer[writtenCount:byteCount]
	return len(r.output) > 0, err
}

func (r *echoReceiver) WaitForSpace() error {
	_, err := r.conn.Write(r.output)
	return err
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

// Messages around the buffer's size alternate between short reads and full ones.
func TestReceiveLosesNoEvent(t *testing.T) {
	var clients sync.WaitGroup
	for range 8 {
		p, result := newConnPair(t), make(chan error, 1)
		p.startSweeps()
		go func() { result <- p.server.Receive(&echoReceiver{conn: p.server, buffer: make([]byte, 64)}, nil) }()
		clients.Go(func() {
			for range 500 {
				if !p.assertEcho(t, 1+mathrand.IntN(150)) {
					return
				}
			}
			assert.NoError(t, p.client.CloseWrite())
			assert.ErrorIs(t, <-result, io.EOF)
		})
	}
	clients.Wait()
}

// sendInput returns once the server's socket holds unreadBytes.
func (p *connPair) sendInput(t *testing.T, input string, unreadBytes int) {
	_, err := io.WriteString(p.client, input)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		byteCount, _ := unix.IoctlGetInt(int(p.server.descriptor), unix.SIOCINQ)
		return byteCount == unreadBytes
	}, 10*time.Second, time.Millisecond)
}

// readWaitHours reads one byte, and returns the wait of its request in whole hours.
func (p *connPair) readWaitHours(t *testing.T) int {
	_, err := p.server.Read(make([]byte, 1))
	require.NoError(t, err)
	return int(p.clock.Now().Sub(p.server.GetArrivalTime()) / time.Hour)
}

func TestWaitInKernelCounts(t *testing.T) {
	p := dialPair(t)
	_, err := io.WriteString(p.client, "a")
	require.NoError(t, err)
	p.clock.addPause(time.Hour)
	p.acceptServer(t).sendInput(t, "", 1)
	p.listener.sweepSockets()
	p.sendInput(t, "b", 2)
	p.clock.addPause(time.Hour)
	p.listener.sweepSockets()
	require.Equal(t, 2, p.readWaitHours(t), "in the accept queue and in the socket")
	p.server.EndRequest(false)
	require.Equal(t, 1, p.readWaitHours(t), "in a socket that was never empty")
	p.sendInput(t, "cd", 2)
	require.Equal(t, 1, p.readWaitHours(t), "the rest of a request whose start has waited")
	p.server.EndRequest(true)
	require.Zero(t, p.readWaitHours(t), "the next request")
}

func TestIdleTimeDoesNotCount(t *testing.T) {
	p := newConnPair(t)
	for _, part := range []string{"a", "b"} {
		p.clock.addPause(time.Hour)
		p.listener.sweepSockets()
		p.listener.sweepSockets()
		p.sendInput(t, part, 1)
		require.Zero(t, p.readWaitHours(t), "part=%s", part)
	}
}

func TestCloseIsSeenBehindUnreadInput(t *testing.T) {
	p := newConnPair(t)
	p.sendInput(t, "a", 1)
	require.False(t, p.server.HasPeerClosed())
	require.NoError(t, p.client.Close())
	require.Eventually(t, p.server.HasPeerClosed, 10*time.Second, time.Millisecond)
}

func TestWriteThatArrivesWithCloseAfterSilenceHasExpired(t *testing.T) {
	for _, test := range []struct {
		silence             time.Duration
		isClosed, isExpired bool
	}{{time.Hour, true, true}, {time.Hour, false, false}, {-time.Hour, true, false}} {
		p := newConnPair(t)
		p.server.readAt = p.clock.Now().Add(-test.silence)
		p.sendInput(t, "a", 1)
		if test.isClosed {
			require.NoError(t, p.client.CloseWrite())
			require.Eventually(t, p.server.HasPeerClosed, 10*time.Second, time.Millisecond)
		}
		p.readWaitHours(t)
		require.Equal(t, test.isExpired, p.server.GetOrderingDeadline() == p.server.readAt, "%+v", test)
	}
}

func TestInputBehindBacklogHasItsWait(t *testing.T) {
	var c Conn
	readRequest := func(readAt, wait time.Duration, byteCount int) time.Duration {
		c.recordWait(clock.Time(readAt), wait, wait, byteCount)
		defer c.EndRequest(false)
		return c.GetArrivalTime().Sub(c.EstimateSendTime())
	}
	require.Zero(t, readRequest(10*time.Second, time.Second, 100))
	require.Zero(t, readRequest(10*time.Second, time.Second, minBacklogBytes))
	require.Equal(t, 1100*time.Millisecond, readRequest(10100*time.Millisecond, 0, 100))
	require.Zero(t, readRequest(12*time.Second, 0, 100))

	require.Zero(t, readRequest(20*time.Second, 500*time.Millisecond, minBacklogBytes))
	require.Equal(t, 500*time.Millisecond, readRequest(21500*time.Millisecond, 1500*time.Millisecond, minBacklogBytes), "a second stall")
	require.Equal(t, 2*time.Second, readRequest(21500*time.Millisecond, 0, 100))
}

func TestShortWaitsOfBacklogAddUp(t *testing.T) {
	var c Conn
	for _, readAt := range []time.Duration{30 * time.Millisecond, 90 * time.Millisecond} {
		c.recordWait(clock.Time(readAt), readAt/2, readAt/2, minBacklogBytes)
	}
	require.Equal(t, clock.Time(15*time.Millisecond), c.EstimateSendTime())
}

func TestLongerWaitKeepsSendTimeOfBacklog(t *testing.T) {
	for _, firstWait := range []time.Duration{0, time.Microsecond} {
		var c Conn
		readBacklog := func(segmentAt, wait time.Duration) time.Duration {
			c.recordWait(clock.Time(segmentAt+wait), wait, wait, minBacklogBytes)
			return c.EstimateSendTime().Sub(0)
		}
		readBacklog(10*time.Millisecond, firstWait)
		require.Equal(t, 10*time.Millisecond, readBacklog(20*time.Millisecond, time.Millisecond))
		c.writtenBytes.Store(1)
		c.outputStartedAt.Store(int64(30 * time.Millisecond))
		require.Equal(t, 30*time.Millisecond, readBacklog(40*time.Millisecond, 2*time.Millisecond), "after output to an open client")
		readBacklog(time.Second, 3*time.Millisecond)
		require.Equal(t, 2*time.Second-backlogLifetime, readBacklog(2*time.Second, 4*time.Millisecond), "from a slow sender")
	}
}

// sendBacklog leaves output in the client that the server's socket has no space for.
func (p *connPair) sendBacklog(t *testing.T) {
	raw, err := p.client.SyscallConn()
	require.NoError(t, err)
	// A write with a deadline would send nothing if that passed before its first system call.
	require.NoError(t, raw.Control(func(fd uintptr) {
		for data := make([]byte, 64<<10); err == nil; {
			_, err = unix.Write(int(fd), data)
		}
	}))
	require.ErrorIs(t, err, unix.EAGAIN)
	require.Eventually(t, func() bool {
		return p.server.HasBacklog() && (&socket{raw: raw}).isPeerWindowFull()
	}, 10*time.Second, time.Millisecond)
	require.True(t, p.server.MayHideClose())
}

func TestProbeRevealsCloseBehindBacklog(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		p := newConnPair(t)
		require.True(t, p.server.ProbePeer(math.MaxInt64, 0, true), "without a backlog")
		p.sendBacklog(t)
		if isClosed {
			require.NoError(t, p.client.Close())
		}
		require.False(t, p.server.HasPeerClosed())
		require.False(t, p.server.ProbePeer(math.MaxInt64, 2*probeDelay, true), "without output")
		p.server.OnOutputRequest = func() { _, _ = p.server.TryWrite([]byte("a")) }
		require.Equal(t, !isClosed, p.server.ProbePeer(math.MaxInt64, time.Minute, true))
		require.LessOrEqual(t, p.server.writtenBytes.Load(), uint64(1))
	}
}

// dropSegments makes the server's kernel discard every further segment of the client, including a reset.
func (p *connPair) dropSegments(t *testing.T) {
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, unix.SetsockoptSockFprog(int(p.server.descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
}

// readFullBuffer limits the server's input, and reads a burst of minFullBufferBytes.
func (p *connPair) readFullBuffer(t *testing.T) {
	p.server.LimitUnreadInput()
	p.readBurst(t)
}

func (p *connPair) readBurst(t *testing.T) {
	buffer := make([]byte, minBurstBytes)
	// A read that fills its buffer continues the burst.
	for range minFullBufferBytes / len(buffer) {
		p.sendInput(t, string(buffer), len(buffer))
		_, err := io.ReadFull(p.server, buffer)
		require.NoError(t, err)
	}
}

// readShortInput sends a request of one byte, and reads it into a larger buffer, which drains the socket.
func (p *connPair) readShortInput(t *testing.T) {
	_, err := io.WriteString(p.client, "a")
	require.NoError(t, err)
	_, err = p.server.Read(make([]byte, minBurstBytes))
	require.NoError(t, err)
	p.server.EndRequest(false)
}

// raiseDropCount makes the server's kernel drop one segment of the client, and reads its retransmission.
func (p *connPair) raiseDropCount(t *testing.T) {
	dropCount := p.server.socket.readDropCount()
	p.dropSegments(t)
	_, err := io.WriteString(p.client, "a")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return p.server.socket.readDropCount() > dropCount }, 10*time.Second, time.Millisecond)
	require.NoError(t, unix.SetsockoptInt(int(p.server.descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	_, err = p.server.Read(make([]byte, minBurstBytes))
	require.NoError(t, err)
}

func TestRequestAfterAcknowledgedReplyEndsRetransmissionWait(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	p.raiseDropCount(t)
	p.readFullBuffer(t)
	p.readShortInput(t)
	p.readShortInput(t)
	require.True(t, p.server.mayAwaitRetransmission(), "without output")
	_, err := p.server.Write([]byte("a"))
	require.NoError(t, err)
	require.True(t, p.server.waitForAcknowledgement(time.Minute))
	p.readShortInput(t)
	p.server.OnOutputRequest = p.server.DeclineOutput
	require.True(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true))
	p.readFullBuffer(t)
	require.False(t, p.server.mayAwaitRetransmission(), "after another full buffer")
	p.raiseDropCount(t)
	require.True(t, p.server.mayAwaitRetransmission(), "after another drop")
}

func TestOutputFromBeforeReadEndsNoBacklog(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	// The writer pauses between its system call and endWrite.
	_, err := p.server.beginWrite(1)
	require.NoError(t, err)
	_, err = p.server.socket.tryWrite([]byte("a"))
	require.NoError(t, err)
	p.readShortInput(t)
	resumedAt := p.clock.Now()
	p.server.backlogReadAt, p.server.backlogWait = resumedAt.Add(time.Hour), 2*time.Hour
	p.server.endWrite(resumedAt, 1, 1, nil)
	require.True(t, p.server.waitForAcknowledgement(time.Minute))
	p.readShortInput(t)
	require.Equal(t, resumedAt.Add(-time.Hour), p.server.EstimateSendTime())
}

func TestLateRetransmissionHasSendTimeOfBacklog(t *testing.T) {
	t.Parallel()
	for _, hasDroppedSegment := range []bool{false, true} {
		p := newConnPair(t)
		if hasDroppedSegment {
			p.raiseDropCount(t)
		}
		p.readFullBuffer(t)
		p.readShortInput(t)
		resumedAt := p.clock.Now()
		p.server.backlogReadAt, p.server.backlogWait = resumedAt, time.Second
		p.clock.addPause(backlogLifetime)
		p.listener.sweepSockets()
		p.listener.sweepSockets()
		p.readShortInput(t)
		p.readShortInput(t)
		require.Equal(t, hasDroppedSegment, p.server.EstimateSendTime() < resumedAt)
	}
}

// A client can acknowledge replies, close, and write elsewhere before its kernel retransmits.
func TestRetransmissionAfterAcknowledgedReplyHasEarlierSendTime(t *testing.T) {
	t.Parallel()
	for _, hasDroppedSegment := range []bool{false, true} {
		p := newConnPair(t)
		if hasDroppedSegment {
			p.raiseDropCount(t)
		}
		p.readFullBuffer(t)
		p.readShortInput(t)
		for _, expected := range []bool{hasDroppedSegment, false} {
			_, err := p.server.Write([]byte("a"))
			require.NoError(t, err)
			require.True(t, p.server.waitForAcknowledgement(time.Minute))
			acknowledgedAt := p.clock.Now()
			p.clock.addPause(backlogLifetime / 2)
			p.listener.sweepSockets()
			p.listener.sweepSockets()
			p.readShortInput(t)
			p.readShortInput(t)
			require.Equal(t, expected, p.server.EstimateSendTime() <= acknowledgedAt, "hasDroppedSegment=%v", hasDroppedSegment)
		}
	}
}

func TestDroppedSegmentsAreNoDrainedBacklog(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	p.readFullBuffer(t)
	p.dropSegments(t)
	_, err := p.client.Write(make([]byte, minBurstBytes))
	require.NoError(t, err)
	require.NoError(t, p.client.Close())
	require.Eventually(t, func() bool { return p.server.socket.readDropCount() > 0 }, 10*time.Second, time.Millisecond)
	require.False(t, p.server.WaitForDrain(time.Minute))
	p.server.OnOutputRequest = p.server.DeclineOutput
	require.False(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true))
	p.clock.addPause(commit.MaxOrderingDelay)
	require.False(t, p.server.MayHideClose())
}

func TestProbeWithoutAcknowledgementFails(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	p.sendBacklog(t)
	p.dropSegments(t)
	require.NoError(t, p.client.Close())
	p.server.OnOutputRequest = func() { _, _ = p.server.TryWrite([]byte("a")) }
	require.False(t, p.server.ProbePeer(math.MaxInt64, time.Second, true))
}

func TestProbeAfterLongPauseNeedsEndOfBacklog(t *testing.T) {
	t.Parallel()
	for _, sweepsFirst := range []bool{false, true} {
		p := newConnPair(t)
		p.server.OnOutputRequest = func() { _, _ = p.server.TryWrite([]byte("a")) }
		sentAt := p.clock.Now()
		p.clock.addPause(minLongSweepGap)
		require.True(t, p.server.ProbePeer(sentAt, time.Minute, true), "without a backlog")
		p.sendBacklog(t)
		require.NoError(t, p.client.CloseWrite())
		if sweepsFirst {
			p.listener.sweepSockets()
		}
		require.False(t, p.server.ProbePeer(sentAt, time.Minute, true), "sweepsFirst=%v", sweepsFirst)
		require.True(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true), "a write from after the pause")
	}
}

func TestProbeOfClientThatDoesNotReadNeedsNoOutput(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	p.fillSocket(t)
	p.sendBacklog(t)
	require.True(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true))
	require.NoError(t, p.client.Close())
	require.False(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true))
}

func TestLateSegmentHidesNoPause(t *testing.T) {
	for _, sweepsFirst := range []bool{false, true} {
		p := newConnPair(t)
		p.sendInput(t, "a", 1)
		sentAt := p.clock.Now()
		p.clock.addPause(maxSweepGap + time.Millisecond)
		p.sendInput(t, "b", 2)
		if sweepsFirst {
			p.listener.sweepSockets()
		}
		p.readWaitHours(t)
		require.LessOrEqual(t, p.server.EstimateSendTime(), sentAt)
	}
}

func TestLateSegmentHidesNoWaitForBusyReader(t *testing.T) {
	p, buffer := newConnPair(t), make([]byte, 2*minBacklogBytes)
	p.sendInput(t, string(buffer[:minBacklogBytes]), minBacklogBytes)
	sentAt := p.clock.Now()
	p.clock.addPause(minBusyDuration)
	p.sendInput(t, "b", minBacklogBytes+1)
	_, err := p.server.Read(buffer)
	require.NoError(t, err)
	require.LessOrEqual(t, p.server.EstimateSendTime(), sentAt)
}

func TestOutputIsDatedBeforeItsSystemCall(t *testing.T) {
	p := newConnPair(t)
	p.clock.nextPause.Store(int64(time.Hour))
	_, err := p.server.TryWrite([]byte("a"))
	require.NoError(t, err)
	require.Greater(t, p.clock.Now().Sub(clock.Time(p.server.outputStartedAt.Load())), time.Minute)
}

// The kernel merges the FIN with the unread request, and gives both its timestamp.
func TestSendTimeLiesBetweenSendAndClose(t *testing.T) {
	t.Parallel()
	const gapDuration = 50 * time.Millisecond
	// The kernel starts its timestamps asynchronously, and a stall of this test makes the estimate a lower bound.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		p := newConnPair(t)
		time.Sleep(gapDuration)
		beforeSend := p.clock.Now()
		p.sendInput(t, "a", 1)
		time.Sleep(gapDuration)
		beforeClose := p.clock.Now()
		require.NoError(collect, p.client.CloseWrite())
		time.Sleep(gapDuration)
		p.readWaitHours(t)
		require.Less(collect, p.server.EstimateSendTime(), beforeClose)
		require.Greater(collect, p.server.EstimateSendTime(), beforeSend.Add(-clock.MaxReadingError))
	}, 20*time.Second, time.Millisecond)
}

// A client that has acknowledged a reply was open after its socket had emptied, so its next input is new.
func TestAcknowledgedReplyEndsBacklog(t *testing.T) {
	for _, hasReply := range []bool{false, true} {
		p, buffer := newConnPair(t), make([]byte, 2*minBacklogBytes)
		p.sendInput(t, string(buffer[:minBacklogBytes]), minBacklogBytes)
		p.clock.addPause(time.Hour)
		_, err := p.server.Read(buffer)
		require.NoError(t, err)
		p.server.EndRequest(false)
		backlogSentAt := p.server.EstimateSendTime()
		if hasReply {
			_, err = p.server.TryWrite([]byte("a"))
			require.NoError(t, err)
			_, err = p.client.Read(buffer)
			require.NoError(t, err)
		}
		p.sendInput(t, "b", 1)
		_, err = p.server.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, hasReply, p.server.EstimateSendTime().Sub(backlogSentAt) > time.Minute, "hasReply=%v", hasReply)
	}
}
