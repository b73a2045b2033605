package clientapi

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// echoingWatcher has watches that keep their request, and return its first key as a row.
type echoingWatcher struct {
	lookup.Reader
	releaseCount *atomic.Int64
}

type echoingWatch struct {
	request      rowwatch.Request
	releaseCount *atomic.Int64
}

func (e echoingWatcher) OpenWatch(request rowwatch.Request, _ func(*config.Table) error) (rowwatch.Watch, error) {
	return &echoingWatch{request, e.releaseCount}, nil
}

func (w *echoingWatch) ReadUpdate(context.Context, time.Duration) (rowwatch.Update, error) {
	return rowwatch.Update{Steps: []rowwatch.Step{{Rows: []rowwatch.Row{{Key: w.request.Targets[0].Key}}}}}, nil
}

func (w *echoingWatch) ReleaseUpdate() { w.releaseCount.Add(1) }

func (*echoingWatch) IsUnderPressure() bool { return false }

func (*echoingWatch) Close() {}

func measureLiveHeap() int {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestDeliveredUpdateIsReleasedBeforeTheNextPoll(t *testing.T) {
	var releaseCount atomic.Int64
	caller := dialServer(t, false, func(env *environment.Environment) lookup.Reader {
		return echoingWatcher{fakecache.New(env), &releaseCount}
	})
	poll := rowwatch.Poll{Request: rowwatch.Request{Targets: []rowwatch.Target{{Key: make([]byte, 2*maxRetainedUpdateBytes)}}}}
	_, err := caller.Call(t.Context(), discovery.MethodWatch, poll.AppendTo)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return releaseCount.Load() == 1 }, time.Minute, time.Millisecond)
}

func TestWatchKeepsOnlyTheKeysOfItsRequest(t *testing.T) {
	const watchCount, fieldBytes, unknownTag, fieldsOffset = 32, 4 << 20, 900, 3
	caller := dialServer(t, false, func(env *environment.Environment) lookup.Reader {
		return echoingWatcher{fakecache.New(env), new(atomic.Int64)}
	})
	initialBytes := measureLiveHeap()
	for id := range uint64(watchCount) {
		poll := rowwatch.Poll{ID: id, Request: rowwatch.Request{Targets: []rowwatch.Target{{Key: []byte("price:a")}}}}
		request := slices.Insert(poll.AppendTo(nil), fieldsOffset, codec.AppendBytesField(nil, unknownTag, make([]byte, fieldBytes))...)
		_, err := caller.Call(t.Context(), discovery.MethodWatch, wire.EncodeBytes(request))
		require.NoError(t, err)
	}
	require.Less(t, measureLiveHeap()-initialBytes, watchCount*fieldBytes/4)
	reply, err := caller.Call(t.Context(), discovery.MethodWatch, new(rowwatch.Poll).AppendTo)
	require.NoError(t, err)
	require.Contains(t, string(reply), "price:a")
}
