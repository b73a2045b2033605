package eventloop

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowSocketStaysOnLoopOnlyWithoutOtherInput(t *testing.T) {
	g := new(Group)
	s, peer := connectPair(t, g)
	other, otherPeer := connectPair(t, g)
	isOnLoop := make(chan bool, 1)
	go func() { _ = serveEcho(other, func() {}) }()
	go func() {
		_ = serveEcho(s, func() {
			stack := make([]byte, 8<<10)
			isOnLoop <- strings.Contains(string(stack[:runtime.Stack(stack, false)]), "runRound")
		})
	}()
	runsOnLoop := func(previousDuration time.Duration) bool {
		waitUntilBlocked(t, s, &s.input)
		s.mutex.Lock()
		s.isSlow, s.duration = true, previousDuration
		s.mutex.Unlock()
		requestEcho(t, peer)
		return <-isOnLoop
	}
	waitUntilBlocked(t, other, &other.input)
	require.False(t, runsOnLoop(maxSoleInlineDuration))
	time.Sleep(minSoleDuration)
	require.True(t, runsOnLoop(maxSoleInlineDuration))
	require.False(t, runsOnLoop(2*maxSoleInlineDuration))
	requestEcho(t, otherPeer)
	require.False(t, runsOnLoop(maxSoleInlineDuration))
}
