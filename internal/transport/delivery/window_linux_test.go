package delivery

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Only the answer to a probe replaces a window update that is lost.
func TestClosedWindowIsProbedEachSecond(t *testing.T) {
	p := newConnPair(t)
	window, waitEnded := Window{Conn: p.server}, make(chan error, 1)
	require.NoError(t, window.WaitForSpace(t.Context(), 1))
	writtenCount := p.fillSocket(t)
	go func() { waitEnded <- window.WaitForSpace(t.Context(), 1) }()
	isEnabledWithOneSecond := func() (isSet bool) {
		_ = p.server.socket.raw.Control(func(fd uintptr) {
			isEnabled, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			idleSeconds, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			intervalSeconds, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL)
			isSet = isEnabled == 1 && idleSeconds == 1 && intervalSeconds == 1
		})
		return isSet
	}
	require.Eventually(t, isEnabledWithOneSecond, 15*time.Second, time.Millisecond)
	_, err := io.CopyN(io.Discard, p.client, writtenCount)
	require.NoError(t, err)
	require.NoError(t, <-waitEnded)
}

func TestStalledPeerIsResetOnlyUnderPressure(t *testing.T) {
	p, checkCount := newConnPair(t), 0
	window := Window{Conn: p.server, IsUnderPressure: func() bool {
		checkCount++
		return checkCount == 3
	}}
	var err error
	for data := make([]byte, 4<<10); err == nil; {
		if err = window.WaitForSpace(t.Context(), 1); err == nil {
			_, err = p.server.TryWrite(data[:min(len(data), window.GetFreeBytes())])
		}
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Equal(t, 3, checkCount)
}

func TestOnlyEnoughProgressEndsAStall(t *testing.T) {
	window := Window{Conn: &Conn{}, IsUnderPressure: func() bool { return true }, progressWait: 2 * maxProgressWait}
	window.Conn.writtenBytes.Add(minProgressBytes - 1)
	require.True(t, window.isTooSlow())
	window.Conn.writtenBytes.Add(1)
	require.False(t, window.isTooSlow())
}

func TestPeerGetsTimeToReadAcceptedOutput(t *testing.T) {
	window, startedAt := Window{Conn: &Conn{}}, time.Now()
	for _, step := range []struct {
		elapsed    time.Duration
		byteCount  uint64
		isDraining bool
	}{
		{0, 4 * minProgressBytes, true},
		{time.Second, 2 * minProgressBytes, true},
		{5900 * time.Millisecond, 0, true},
		{6100 * time.Millisecond, 0, false},
		{time.Minute, 1 << 30, true},
		{time.Minute + maxDrainDuration, 0, false},
	} {
		window.Conn.writtenBytes.Add(step.byteCount)
		require.Equal(t, step.isDraining, window.isDraining(startedAt.Add(step.elapsed)), "elapsed=%v", step.elapsed)
	}
}

func TestDrainingPeerIsNotResetUnderPressure(t *testing.T) {
	p := newConnPair(t)
	window := Window{Conn: p.server, IsUnderPressure: func() bool { return true }}
	require.NoError(t, window.WaitForSpace(t.Context(), 1))
	p.fillSocket(t)
	window.progressWait, window.progressOffset = 2*maxProgressWait, p.server.writtenBytes.Load()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NotErrorIs(t, window.WaitForSpace(ctx, 1), os.ErrDeadlineExceeded)
}
