package wire

import (
	"encoding/binary"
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
				delay = time.Since(estimator.estimateArrival(sendTime, nil))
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

type fixedArrivalTimer struct{ arrivedAt time.Time }

func (f *fixedArrivalTimer) GetArrivalTime() time.Time { return f.arrivedAt }

func TestDelayOfSenderOrNetworkIsNoQueueingDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, timer := &Caller{Conn: &Conn{}, origin: time.Now()}, new(fixedArrivalTimer)
		estimator := arrivalEstimator{timer: timer, origin: time.Now()}
		// queueReads queues two reads, 100 ms apart.
		queueReads := func(sharesWrite bool) (frames []byte) {
			for i := range 2 {
				time.Sleep(100 * time.Millisecond)
				sender.mutex.Lock()
				if sender.appendSendTimeLocked(); sharesWrite && i == 0 {
					sender.mutex.Unlock()
				} else {
					frames = append(frames, *sender.takeOutputAndUnlock()...)
				}
			}
			return frames
		}
		// receiveReads returns the estimated delay of the first read.
		receiveReads := func(frames []byte, transitTime, socketTime time.Duration) time.Duration {
			time.Sleep(transitTime)
			timer.arrivedAt = time.Now()
			time.Sleep(socketTime)
			estimator.recordRead(false)
			sendTime, byteCount := binary.Uvarint(frames[headerBytes:])
			return time.Since(estimator.estimateArrival(time.Duration(sendTime), frames[headerBytes+byteCount:]))
		}
		time.Sleep(time.Second)
		require.Zero(t, receiveReads(queueReads(true), 0, 0))
		require.Zero(t, receiveReads(queueReads(true), 0, 0), "the sender's flusher was late")
		require.Zero(t, receiveReads(queueReads(true), 500*time.Millisecond, 0), "the sender was paused")
		require.Zero(t, receiveReads(queueReads(true), 0, 0))
		require.GreaterOrEqual(t, receiveReads(queueReads(false), 0, 30*time.Millisecond), 100*time.Millisecond,
			"the first of two writes has waited in the socket")
	})
}
