package delivery

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (p *connPair) endPipeline(t *testing.T) {
	if p.server.socket.readReceiveWindow() == 0 {
		t.Skip("TCP_INFO has no tcpi_rcv_wnd before Linux 6.2")
	}
	p.server.EndPipeline()
}

func (p *connPair) getSocketOption(t *testing.T, option int) int {
	value, err := unix.GetsockoptInt(int(p.server.descriptor), unix.SOL_SOCKET, option)
	require.NoError(t, err)
	return value
}

func TestDropAfterPipelineNeedsNoProbe(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	p.server.LimitUnreadInput()
	p.endPipeline(t)
	p.readBurst(t)
	p.raiseDropCount(t)
	require.Zero(t, p.getSocketOption(t, unix.SO_BUF_LOCK))
	p.server.OnOutputRequest = p.server.DeclineOutput
	require.True(t, p.server.ProbePeer(math.MaxInt64, time.Minute, true))

	p.readFullBuffer(t)
	require.Equal(t, unix.SOCK_RCVBUF_LOCK, p.getSocketOption(t, unix.SO_BUF_LOCK))
	require.False(t, p.server.mayAwaitRetransmission(), "in the next pipeline")
	p.raiseDropCount(t)
	p.readBurst(t)
	p.endPipeline(t)
	require.True(t, p.server.mayAwaitRetransmission(), "after a drop in that pipeline")
}

func TestEndOfPipelineRestoresSpaceOfAdvertisedWindow(t *testing.T) {
	t.Parallel()
	p := newConnPair(t)
	p.endPipeline(t)
	p.server.socket.reserveReceiveSpace(16 * limitedInputBytes)
	for buffer := make([]byte, ReadBufferBytes); p.server.socket.readReceiveWindow() <= 4*limitedInputBytes; {
		p.sendInput(t, string(buffer), len(buffer))
		_, err := io.ReadFull(p.server, buffer)
		require.NoError(t, err)
	}
	p.server.LimitUnreadInput()
	p.endPipeline(t)
	require.Greater(t, p.getSocketOption(t, unix.SO_RCVBUF), 4*limitedInputBytes)
}
