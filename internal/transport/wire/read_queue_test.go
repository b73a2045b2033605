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
