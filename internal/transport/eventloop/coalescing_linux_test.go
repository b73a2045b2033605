package eventloop

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSelectInterval(t *testing.T) {
	const maxDelay = time.Millisecond
	var c coalescer
	for i, step := range []struct {
		eventCount int
		expected   time.Duration
	}{{39, 0}, {40, maxDelay}, {30, maxDelay}, {29, 0}, {39, 0}} {
		c.eventCount = step.eventCount
		c.interval = c.selectInterval(time.Duration(i+1)*rateWindow, maxDelay)
		require.Equal(t, step.expected, c.interval, "step=%d", i)
	}
	c.eventCount = 1000
	require.Zero(t, c.selectInterval(time.Second, 0))
}

func TestIntervalFollowsRate(t *testing.T) {
	const minDelay, maxDelay = 500 * time.Microsecond, time.Millisecond
	for eventRate, expected := range map[int]time.Duration{
		1000: 0, 2000: maxDelay, 8000: maxDelay, 10_000: 800 * time.Microsecond, 16_000: minDelay, 100_000: minDelay,
	} {
		c := coalescer{minDelay: minDelay, eventCount: eventRate}
		require.Equal(t, expected, c.selectInterval(time.Second, maxDelay), "eventRate=%d", eventRate)
	}
}

func TestSocketsStayInCoalescerDuringShortPause(t *testing.T) {
	c := coalescer{eventCount: 100}
	c.interval = c.selectInterval(rateWindow, time.Millisecond)
	require.True(t, c.acceptsSocket(rateWindow, false))
	c.interval = c.selectInterval(2*rateWindow, time.Millisecond)
	require.False(t, c.acceptsSocket(2*rateWindow, false))
	require.True(t, c.acceptsSocket(2*rateWindow, true))
	require.False(t, c.acceptsSocket(rateWindow+returnDelay, true))
}

func TestGapHistoryFindsRapidSocket(t *testing.T) {
	const maxDelay = time.Millisecond
	var h gapHistory
	now := time.Hour
	for _, gap := range []time.Duration{shortGapIntervals * maxDelay, maxDelay, shortGapIntervals * maxDelay} {
		wasRapid := h.isRapid
		for i := range maxGapScore {
			require.Equal(t, wasRapid, h.isRapid, "gap=%v event=%d", gap, i)
			now += gap
			h.recordEvent(now, maxDelay)
		}
		require.Equal(t, gap == maxDelay, h.isRapid)
	}
}

func isCoalesced(s *Socket) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pollDescriptor == s.loop.coalescer.descriptor
}

// startEchoPeers returns sockets that echo their input after the round, if they can, and their peers.
func startEchoPeers(t *testing.T, g *Group, count int, postponedCount *atomic.Int32) (sockets []*Socket, peers []net.Conn) {
	for range count {
		s, peer := connectPair(t, g)
		sockets, peers = append(sockets, s), append(peers, peer)
		go func() {
			_ = (*rawConn)(s).Read(func(fd uintptr) (isDone bool) {
				byteCount, _ := unix.Read(int(fd), make([]byte, 8))
				if byteCount > 0 && s.RunAfterRound((*echoTask)(s), s.id%2 == 0) {
					postponedCount.Add(1)
				} else if byteCount > 0 {
					(*echoTask)(s).RunTask()
				}
				return byteCount == 0
			})
		}()
	}
	return sockets, peers
}

type echoTask Socket

func (e *echoTask) RunTask() { _, _ = (*Socket)(e).Write([]byte{1}) }

// requestEchoes sends in bursts that exceed a round. The pauses are shorter than rateWindow, so the rate stays high, and
// four of them together make a peer sparse under maxDelay.
func requestEchoes(t *testing.T, peers []net.Conn, maxDelay time.Duration) {
	for burst := range slices.Chunk(peers, maxRoundEvents+1) {
		var requests sync.WaitGroup
		for _, peer := range burst {
			requests.Go(func() { requestEcho(t, peer) })
		}
		requests.Wait()
		time.Sleep(shortGapIntervals * maxDelay / 4)
	}
}

func TestEchoWhileCoalescingChanges(t *testing.T) {
	var maxDelay atomic.Int64
	var postponedCount atomic.Int32
	g := &Group{GetMaxDelay: func() time.Duration { return time.Duration(maxDelay.Load()) }}
	sockets, peers := startEchoPeers(t, g, 5*maxRoundEvents, &postponedCount)
	for _, delay := range []time.Duration{4 * time.Millisecond, 0, 4 * time.Millisecond} {
		maxDelay.Store(int64(delay))
		postponedCount.Store(0)
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			requestEchoes(t, peers, delay)
			assert.Equal(c, delay > 0, slices.ContainsFunc(sockets, isCoalesced))
			assert.True(c, delay == 0 || postponedCount.Load() > 0)
		}, 30*time.Second, time.Millisecond)
	}
}

func TestCoalescingDelaysOnlySparseSockets(t *testing.T) {
	// Every gap is short, so a socket is sparse only for its first events.
	const maxDelay = 40 * time.Millisecond
	g := &Group{GetMaxDelay: func() time.Duration { return maxDelay }}
	_, peers := startEchoPeers(t, g, 1, new(atomic.Int32))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		sparse, sparsePeers := startEchoPeers(t, g, 1, new(atomic.Int32))
		requestEcho(t, sparsePeers[0])
		assert.True(c, isCoalesced(sparse[0]))
	}, 30*time.Second, time.Millisecond)
	startedAt := time.Now()
	for range 1000 {
		requestEcho(t, peers[0])
	}
	require.Less(t, time.Since(startedAt), 500*maxDelay)
}
