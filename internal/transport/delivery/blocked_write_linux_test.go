package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/memory"
)

func TestSmallBlockedWritesShareTheMemoryOfReplies(t *testing.T) {
	const maxBytes = 4 * memory.UnchargedBytes
	budget := memory.NewBudget("replies", maxBytes)
	p := dialPair(t)
	p.listener.replyMemory = budget
	p.acceptServer(t)
	results := make(chan error)
	writeUntilFailure := func() {
		var err error
		for data := make([]byte, 1000); err == nil; {
			_, err = p.server.Write(data)
		}
		results <- err
	}
	go writeUntilFailure()
	require.Eventually(t, func() bool { return budget.GetUsedBytes() == memory.UnchargedBytes }, 20*time.Second, time.Millisecond)
	p.server.Abort()
	require.Error(t, <-results)
	require.Zero(t, budget.GetUsedBytes())

	// A full Budget takes a quarter more, and any reply that it has admitted.
	(&memory.Reservation{Budget: budget}).Resize(memory.UnchargedBytes + maxBytes)
	releaseOverflow, isCharged := budget.TryChargeBlockedWrite(1000)
	require.True(t, isCharged)
	_, isCharged = budget.TryChargeBlockedWrite(1 << 20)
	require.True(t, isCharged)
	p = dialPair(t)
	p.listener.replyMemory = budget
	p.acceptServer(t)
	go writeUntilFailure()
	require.ErrorContains(t, <-results, "so is the memory of replies")
	require.EqualValues(t, 1, p.expiredCount.Load())
	releaseOverflow()
	_, isCharged = budget.TryChargeBlockedWrite(1000)
	require.True(t, isCharged)
}
