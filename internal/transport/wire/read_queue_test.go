package wire

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func callRead(caller *Caller, payload []byte) (reply []byte, err error) {
	outcomes := make(chan error, 1)
	caller.QueueRead(&ReadRequest{Payload: payload, Callback: func(received []byte, err error) {
		reply = slices.Clone(received)
		outcomes <- err
	}})
	err = <-outcomes
	return reply, err
}

// A read that stayed in the queue would leave every goroutine blocked, which fails the test.
func TestEveryQueuedReadGetsItsOwnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers, _ := dialCallers(t, &Endpoint{}, 1, 20*time.Microsecond)
		caller := callers[0]
		var readers sync.WaitGroup
		for readerIndex := range 64 {
			readers.Go(func() {
				for i := range 10 * readerIndex {
					expected := fmt.Append(nil, readerIndex, i)
					actual, err := callRead(caller, expected)
					assert.NoError(t, err)
					assert.Equal(t, expected, actual)
				}
			})
		}
		readers.Wait()
		caller.Close()
		_, err := callRead(caller, nil)
		require.ErrorIs(t, err, ErrNotSent)
	})
}

func TestAlarmOmitsTheRunQueueOfTheClient(t *testing.T) {
	const alarmDelay = time.Millisecond
	for name, test := range map[string]struct {
		waits         []time.Duration
		expectedDelay time.Duration
	}{
		"short queue": {[]time.Duration{time.Millisecond, time.Millisecond}, 0},
		"one pause":   {[]time.Duration{0, time.Second}, 0},
		"ended queue": {[]time.Duration{time.Second, time.Second, 0}, 0},
		"long queue":  {[]time.Duration{30 * time.Millisecond, 30 * time.Millisecond}, 90 * time.Millisecond},
		"limit":       {[]time.Duration{time.Second, time.Second}, maxOwnDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			endpoint := &Endpoint{Stalls: new(watch.StallMonitor)}
			callers, _ := dialCallers(t, endpoint, 1, 0)
			for _, wait := range test.waits {
				endpoint.Stalls.RecordQueueWait(wait)
			}
			// The request takes this long to be written, so that its alarm precedes the reply.
			endpoint.Network.(*costlyNetwork).writeCost = time.Second
			outcomes, startedAt := make(chan error, 2), time.Now()
			callers[0].QueueRead(&ReadRequest{AlarmDelay: alarmDelay, Callback: func(_ []byte, err error) { outcomes <- err }})
			require.ErrorIs(t, <-outcomes, ErrOverdue, name)
			require.Equal(t, alarmDelay+test.expectedDelay, time.Since(startedAt).Round(time.Microsecond), name)
			require.NoError(t, <-outcomes, name)
		})
	}
}

// bufferingNetwork dials sockets that take every TryWrite whole.
type bufferingNetwork struct{ Network }

type bufferingSocket struct{ net.Conn }

func (n bufferingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	return bufferingSocket{socket}, err
}

func (s bufferingSocket) TryWrite(data []byte) (int, error) { return s.Write(data) }

func TestPingOfAClientStartsNoFlusher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startServer(t, "cluster")
		caller, err := (&Endpoint{Network: bufferingNetwork{network}}).DialCaller(t.Context(), "server", ServiceClient)
		require.NoError(t, err)
		defer caller.Close()
		_, err = caller.Call(t.Context(), MethodPing, nil)
		require.NoError(t, err)
		caller.mutex.Lock()
		defer caller.mutex.Unlock()
		require.Nil(t, caller.flushRequests)
	})
}
