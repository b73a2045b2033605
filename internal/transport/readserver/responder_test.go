package readserver

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// echoReader answers each key with itself and the batch's budget. Keys that start with "slow" take a second,
// and those that start with "miss" take a millisecond.
type echoReader struct{ residentCallCount atomic.Int64 }

func answerWithKey(batch *lookup.Batch, item *lookup.Item) {
	item.Answer = lookup.Answer{State: lookup.StateAnswered, Found: true, Value: batch.Arena.CopyBytes(item.Key), Version: 1, ValidFrom: 1, AsOf: 1, ValidThrough: 1}
	item.Limits.Budget = batch.Budget
}

func (r *echoReader) ReadResident(batch *lookup.Batch) bool {
	r.residentCallCount.Add(1)
	for i := range batch.Items {
		if key := string(batch.Items[i].Key); !strings.HasPrefix(key, "slow") && !strings.HasPrefix(key, "miss") {
			answerWithKey(batch, &batch.Items[i])
		}
	}
	return !lookup.HasPendingItem(batch.Items)
}

func (*echoReader) SendFills() {}

func (r *echoReader) StartRead(batch *lookup.Batch, _ lookup.Output, onDone func()) {
	go func() {
		defer onDone()
		r.ReadPending(context.Background(), batch)
	}()
}

func (*echoReader) ReadPending(_ context.Context, batch *lookup.Batch) {
	delay := time.Millisecond
	if slices.ContainsFunc(batch.Items, func(item lookup.Item) bool { return strings.HasPrefix(string(item.Key), "slow") }) {
		delay = time.Second
	}
	time.Sleep(delay)
	for i := range batch.Items {
		if batch.Items[i].State == lookup.StatePending {
			answerWithKey(batch, &batch.Items[i])
		}
	}
}

func TestGroupedReadsKeepTheirOwnKeysOptionsAndLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, reader := simnet.New(), &echoReader{}
		endpoint := &wire.Endpoint{Network: network}
		require.NoError(t, endpoint.AdoptClusterID("cluster"))
		server := wire.NewServer(endpoint)
		server.Handle(wire.ServiceRead, func(ctx context.Context, conn *wire.Conn) {
			Server{Clock: clock.NewRuntime(), Admission: new(admission.Controller)}.ServeReads(ctx, conn, reader, func(wire.Call) { time.Sleep(time.Millisecond) })
		})
		listener, err := network.Listen(t.Context(), "server")
		require.NoError(t, err)
		go server.Serve(t.Context(), listener)
		caller, err := endpoint.DialCaller(t.Context(), "server", wire.ServiceRead)
		require.NoError(t, err)
		defer caller.Close()

		// This call blocks the connection's goroutine, so the reads behind it are received together.
		_, err = caller.StartCall(wire.MethodStatus, nil, func([]byte, error) {})
		require.NoError(t, err)
		synctest.Wait()
		var replies sync.WaitGroup
		startedAt := time.Now()
		for _, request := range []struct {
			keys                    []string
			budget, expectedLatency time.Duration
		}{
			{[]string{"a", "b"}, 0, 0}, {[]string{"c", "slow-d"}, 0, time.Second}, {nil, 0, 0},
			{[]string{"g", "miss-h"}, 0, 0}, {[]string{"miss-i", "slow-j"}, 0, time.Second}, {[]string{"e"}, 0, 0}, {[]string{"f"}, time.Minute, 0},
		} {
			batch := lookup.Batch{RequestHeader: lookup.RequestHeader{Budget: request.budget}}
			for _, key := range request.keys {
				batch.AddKey([]byte(key), 0)
			}
			replies.Add(1)
			_, err = caller.StartCall(wire.MethodRead, wire.EncodeBytes(batch.AppendRequest(nil, []int{0, 1}[:len(request.keys)])), func(payload []byte, err error) {
				defer replies.Done()
				assert.NoError(t, err)
				assert.Equal(t, request.expectedLatency, time.Since(startedAt).Round(time.Second))
				assert.NoError(t, lookup.DecodeResponse(payload, len(request.keys), 0, func(position int, answer lookup.Answer) {
					assert.Equal(t, request.keys[position], string(answer.Value))
					assert.Equal(t, request.budget, answer.Limits.Budget)
				}))
			})
			require.NoError(t, err)
		}
		replies.Wait()
		require.Equal(t, int64(2), reader.residentCallCount.Load())
	})
}
