package wire

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABacklogCountsAsQueueingDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		estimator, sendTime, isFull := newArrivalEstimator(nil), time.Hour, false
		// receiveReads returns the delay of the last of 100 reads.
		receiveReads := func(sendInterval, readInterval time.Duration) (delay time.Duration) {
			for range 100 {
				time.Sleep(readInterval)
				estimator.recordRead(isFull)
				sendTime += sendInterval
				delay = time.Since(estimator.estimateArrival(sendTime))
			}
			return delay
		}
		require.Zero(t, receiveReads(9*time.Second, 11*time.Second), "the sender's clock is slower")
		require.Zero(t, receiveReads(11*time.Second, 9*time.Second), "the sender's clock is faster")
		time.Sleep(8 * time.Second)
		require.Zero(t, receiveReads(time.Millisecond, time.Millisecond), "the link has become longer")
		isFull = true
		require.InEpsilon(t, 100*time.Millisecond, receiveReads(time.Millisecond, 2*time.Millisecond), 0.01)
	})
}

func TestKernelDatesInputThatWaitedInTheSocket(t *testing.T) {
	listener, err := TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	writer, err := TCP{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = writer.Close() }()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = accepted.Close() }()
	socket := AccelerateSocket(accepted)
	estimator := newArrivalEstimator(socket)
	if estimator.timer == nil {
		t.Skip("this build has no receive timestamps")
	}
	// The kernel starts to date packets shortly after the first read.
	require.Eventually(t, func() bool {
		const wait = 20 * time.Millisecond
		_, _ = writer.Write([]byte{0})
		time.Sleep(wait)
		readAt := time.Since(estimator.origin)
		_, err := socket.Read(make([]byte, 2))
		estimator.recordRead(false)
		return err == nil && estimator.notAfter > estimator.notBefore && readAt-estimator.notAfter >= wait/2
	}, 10*time.Second, time.Millisecond)
}
