package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestFailedCrossingIsNotRepeatedWhileRelayAwaitsLargeFrame(t *testing.T) {
	startedAt := time.Now()
	relay := &observation{Candidate: Candidate{Node: topology.Node{Role: topology.RoleGateway}}, positionSince: startedAt}
	s := selector{current: relay, advancedAt: startedAt, crossingState: crossingState{remoteBetterSince: startedAt}}
	s.now = startedAt.Add(time.Second)
	require.True(t, s.hasStalled(relay))
	s.startBackoff()
	s.now = startedAt.Add(4 * time.Second)
	require.False(t, s.hasStalled(relay))
	s.now = startedAt.Add(6 * time.Second)
	require.True(t, s.hasStalled(relay))
}
