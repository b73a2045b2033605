package watch

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startQueue(t *testing.T, isBusy bool) *timerQueue {
	queue, err := newTimerQueue(func() bool { return isBusy })
	require.NoError(t, err)
	return queue
}

func TestKernelTimerExpiresAfterItsLastReset(t *testing.T) {
	queue := startQueue(t, false)
	var users sync.WaitGroup
	for range 8 {
		users.Go(func() {
			timer := queue.newTimer(math.MaxInt64)
			for range 100 {
				// This expiry is replaced before or after it has occurred.
				timer.Reset(rand.N(400*time.Microsecond) - 100*time.Microsecond)
				time.Sleep(rand.N(300 * time.Microsecond))
				startedAt, delay := time.Now(), rand.N(time.Millisecond)
				timer.Reset(delay)
				select {
				case expiredAt := <-timer.C:
					assert.GreaterOrEqual(t, expiredAt.Sub(startedAt), delay)
				case <-time.After(time.Minute):
					t.Errorf("the timer with delay=%v did not expire", delay)
					return
				}
			}
		})
	}
	users.Wait()
}

func TestStoppedTimerDoesNotExpire(t *testing.T) {
	queue := startQueue(t, false)
	pending, expired := queue.newTimer(time.Millisecond), queue.newTimer(0)
	pending.Stop()
	expired.Stop()
	<-queue.newTimer(2 * time.Millisecond).C
	require.Empty(t, pending.C)
	require.Empty(t, expired.C)
}

func TestBusyProcessDoesNotDependOnItsPoller(t *testing.T) {
	queue := startQueue(t, true)
	queue.mutex.Lock()
	queue.setKernelTimer = func(time.Duration) {}
	queue.mutex.Unlock()
	for range 3 {
		select {
		case <-queue.newTimer(time.Millisecond).C:
		case <-time.After(time.Minute):
			t.Fatal("the runtime's timer did not replace that of the kernel")
		}
	}
}
