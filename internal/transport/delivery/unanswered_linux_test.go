package delivery

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// addIdleTime advances the clock without a pause that later input has waited for.
func (p *connPair) addIdleTime(duration time.Duration) {
	p.clock.addPause(duration)
	p.listener.sweepSockets()
	p.listener.sweepSockets()
}

// recordInput records a read at readAt, so that a stall of the test is no silence.
func (p *connPair) recordInput(readAt clock.Time) {
	previousReadAt := p.server.readAt
	p.server.endAcknowledgedBacklog(readAt, false)
	p.server.recordWait(readAt, 0, 0, 1)
	p.server.recordUnansweredInput(previousReadAt)
}

func (p *connPair) writeAcknowledgedByte(t *testing.T) {
	_, err := p.server.Write([]byte("a"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		acknowledgedBytes, _ := p.server.socket.readAcknowledgement()
		return acknowledgedBytes == p.server.writtenBytes.Load()
	}, 10*time.Second, time.Millisecond)
}

func TestSlowUploadHasSendTimeOfFirstSegment(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	startedAt := p.clock.Now().Add(-time.Hour)
	for i := range 10 {
		p.recordInput(startedAt.Add(time.Duration(i) * backlogLifetime / 2))
	}
	require.Equal(t, startedAt, p.server.EstimateSendTime())
	p.recordInput(startedAt.Add(time.Minute))
	require.Equal(t, startedAt.Add(time.Minute), p.server.EstimateSendTime(), "after a silence")
}

func TestOnlyAcknowledgedOutputMovesSendTime(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	readAt := p.clock.Now().Add(-time.Hour)
	for range 2 * maxInputMarks {
		p.writeAcknowledgedByte(t)
		readAt = readAt.Add(time.Millisecond)
		p.recordInput(readAt)
		p.server.EndRequest(false)
	}
	require.Equal(t, readAt, p.server.EstimateSendTime())
	p.dropSegments(t)
	for i := range 2 * maxInputMarks {
		_, err := p.server.Write([]byte("a"))
		require.NoError(t, err)
		p.recordInput(readAt.Add(time.Duration(i+1) * time.Millisecond))
		require.Equal(t, readAt, p.server.EstimateSendTime())
		p.server.EndRequest(false)
	}
	require.Len(t, p.server.inputMarks, maxInputMarks)
}

func TestProbeRevealsCloseBehindPartialRequest(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	// A read in the future stays recent if the test stalls.
	p.server.readAt = p.clock.Now().Add(time.Hour)
	p.server.RecordPartialInput(true)
	p.server.OnOutputRequest = p.server.DeclineOutput
	require.True(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true), "without a byte for the probe")
	p.server.OnOutputRequest = func() { _, _ = p.server.TryWrite([]byte("a")) }
	require.True(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true))
	p.dropSegments(t)
	require.NoError(t, p.client.Close())
	require.False(t, p.server.ProbePeer(math.MaxInt64, time.Second, true))
	p.server.RecordPartialInput(false)
	require.False(t, p.server.MayHideClose())
}

func TestHalfCloseKeepsOnlyUnfinishedBacklog(t *testing.T) {
	t.Parallel()
	for _, hasMoreInput := range []bool{false, true} {
		p := newConnPair(t)
		p.readShortInput(t)
		p.server.EndRequest(hasMoreInput)
		startedAt := p.clock.Now()
		p.server.backlogReadAt, p.server.backlogWait = startedAt.Add(time.Hour), 2*time.Hour
		p.writeAcknowledgedByte(t)
		p.addIdleTime(time.Minute)
		_, err := io.WriteString(p.client, "a")
		require.NoError(t, err)
		require.NoError(t, p.client.CloseWrite())
		require.Eventually(t, p.server.HasPeerClosed, 10*time.Second, time.Millisecond)
		p.readWaitHours(t)
		require.Equal(t, hasMoreInput, p.server.EstimateSendTime() <= startedAt)
	}
}
