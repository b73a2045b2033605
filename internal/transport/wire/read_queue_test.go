package wire

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
		network, _ := startServer(t, "cluster")
		caller, err := (&Endpoint{Network: network}).DialCaller(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		caller.isPaced = true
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
		_, err = callRead(caller, nil)
		require.ErrorIs(t, err, ErrNotSent)
	})
}

func TestBatchDelaySpacesFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchDelay = 3 * time.Millisecond
		network, _ := startServer(t, "cluster")
		caller, err := (&Endpoint{Network: network, BatchDelay: batchDelay}).DialCaller(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		for _, pause := range []time.Duration{time.Second, 0, time.Millisecond, batchDelay} {
			time.Sleep(pause)
			startedAt := time.Now()
			_, err := callRead(caller, nil)
			require.NoError(t, err)
			require.Equal(t, max(0, batchDelay-pause), time.Since(startedAt))
		}
	})
}
