package serving

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const valuesPerRead = keyspace.MaxReadBytes / keyspace.MaxValueBytes

var largestValue = make([]byte, keyspace.MaxValueBytes)

// largeDataset has the largest value at every key.
type largeDataset struct {
	Dataset
	tracker *freshness.Tracker
	// onRead follows the read of each key.
	onRead func()
}

func (d *largeDataset) GetTracker() *freshness.Tracker { return d.tracker }

func (d *largeDataset) ReadRows(keys [][]byte, visit func(int, []byte, freshness.CommitIndex)) (freshness.CommitIndex, error) {
	for i, key := range keys {
		if key != nil {
			d.onRead()
			visit(i, largestValue, 1)
		}
	}
	return 1, nil
}

func newLargeReader(onRead func()) *Reader {
	dataset := &largeDataset{tracker: freshness.NewTracker(1), onRead: onRead}
	return &Reader{Clock: clock.NewRuntime(), StoreReads: NewStoreReadLimit(), FindDataset: func([]byte) (Dataset, error) { return dataset, nil }}
}

func buildBatch(keyCount int) *lookup.Batch {
	batch := &lookup.Batch{}
	for i := range keyCount {
		batch.AddKey(fmt.Append(nil, "price:", i), 0)
	}
	return batch
}

func TestKeysPastTheSizeLimitAreNotRead(t *testing.T) {
	readCount, batch := 0, buildBatch(1000)
	lookup.Read(t.Context(), newLargeReader(func() { readCount++ }), batch)
	require.Equal(t, valuesPerRead+1, readCount)
	for i, item := range batch.Items {
		require.Equal(t, i < valuesPerRead, item.Found)
		require.Equal(t, i >= valuesPerRead, item.Code == lookup.CodeTooLarge)
	}
}

func TestReadOfBusyStoreIsRefusedAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newLargeReader(func() { t.Error("the store was read") })
		for reader.StoreReads.acquireTurn(t.Context(), time.Now()) {
			continue
		}
		batch, startedAt := buildBatch(1), time.Now()
		batch.Timeout = time.Second
		lookup.Read(t.Context(), reader, batch)
		require.Equal(t, lookup.CodeOverloaded, batch.Items[0].Code)
		require.Equal(t, batch.Timeout, time.Since(startedAt))
	})
}

// startReadService returns a connection to a replica with a largeDataset.
func startReadService(t *testing.T) (*environment.Environment, *wire.Conn) {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("replica", topology.RoleReplica)}}
	env := testenv.New(t, simnet.New(), placement, "replica", config.Default())
	RegisterReadService(env, nil, newLargeReader(func() {}))
	testenv.Serve(t, env)
	conn, err := env.Endpoint.Dial(context.Background(), env.Self.NodeAddress, wire.ServiceRead)
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return env, conn
}

func sendRead(t *testing.T, conn *wire.Conn, callID byte, keyCount int) {
	itemIndexes := make([]int, keyCount)
	for i := range itemIndexes {
		itemIndexes[i] = i
	}
	require.NoError(t, conn.Write(wire.MethodRead, wire.EncodeBytes(buildBatch(keyCount).AppendRequest([]byte{callID}, itemIndexes))))
	synctest.Wait()
}

// receiveOutcome returns the number of values in the next reply. Every other key must be refused as overloaded.
func receiveOutcome(t *testing.T, conn *wire.Conn, keyCount int) (valueCount int) {
	_, payload, err := conn.ReadFrame()
	require.NoError(t, err)
	require.NoError(t, lookup.DecodeResponse(payload[1:], keyCount, 0, func(_ int, answer lookup.Answer) {
		if answer.Found {
			valueCount++
		} else {
			require.Equal(t, lookup.CodeOverloaded, answer.Code)
		}
	}))
	return valueCount
}

func TestFillsAreRefusedWhileReplyMemoryIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env, conn := startReadService(t)
		others := memory.Reservation{Budget: &env.ReplyMemory}
		others.Resize(2 * memory.MaxReplyBytes)
		sendRead(t, conn, 1, valuesPerRead)
		require.Zero(t, receiveOutcome(t, conn, valuesPerRead))
		others.Resize(0)
		sendRead(t, conn, 2, valuesPerRead)
		require.Equal(t, valuesPerRead, receiveOutcome(t, conn, valuesPerRead))
		synctest.Wait()
		require.Zero(t, env.ReplyMemory.GetUsedBytes())
	})
}

func TestBacklogRefusesValuesAndKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, conn := startReadService(t)
		for callID := range byte(4) {
			sendRead(t, conn, callID+1, valuesPerRead)
		}
		var valueCounts []int
		for range 4 {
			valueCounts = append(valueCounts, receiveOutcome(t, conn, valuesPerRead))
		}
		require.Equal(t, []int{valuesPerRead, valuesPerRead, 1, 0}, valueCounts)
	})
}

func TestPeerThatDoesNotReadLosesItsRepliesUnderPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env, conn := startReadService(t)
		sendRead(t, conn, 1, valuesPerRead)
		time.Sleep(time.Minute)
		require.Greater(t, env.ReplyMemory.GetUsedBytes(), keyspace.MaxReadBytes/2)
		others := memory.Reservation{Budget: &env.ReplyMemory}
		others.Resize(memory.MaxReplyBytes)
		time.Sleep(10 * time.Second)
		others.Resize(0)
		require.Zero(t, env.ReplyMemory.GetUsedBytes())
	})
}

// mapDataset has each of its keys at version 1.
type mapDataset struct {
	largeDataset
	rows map[string]bool
}

func (d *mapDataset) ReadRows(keys [][]byte, visit func(int, []byte, freshness.CommitIndex)) (freshness.CommitIndex, error) {
	for i, key := range keys {
		if d.rows[string(key)] {
			visit(i, nil, 1)
		}
	}
	return 1, nil
}

func TestRowsOfAnUnfinishedRestoreAreRefused(t *testing.T) {
	dataset := &mapDataset{largeDataset{tracker: freshness.NewTracker(1)}, map[string]bool{"price:0": true}}
	reader := &Reader{
		Clock: clock.NewRuntime(), Config: watch.NewValue(&config.Config{Restore: config.Restore{Floor: 1}}),
		FindDataset: func([]byte) (Dataset, error) { return dataset, nil },
	}
	for _, expectedReason := range []string{"", config.RestoringReason} {
		dataset.rows[string(restoreStatusKey)] = expectedReason != ""
		batch := buildBatch(2)
		lookup.Read(t.Context(), reader, batch)
		for _, item := range batch.Items {
			require.Equal(t, expectedReason, item.Reason)
			require.Equal(t, expectedReason == "", item.State == lookup.StateAnswered)
		}
	}
}

func TestStoreBeyondItsCapacityAnswersBeforeTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration, timeout, readCount = 10 * time.Millisecond, 800 * time.Millisecond, 2000
		reader := newLargeReader(func() { time.Sleep(readDuration) })
		reader.StoreReads = NewReadLimit(1)
		var timelyCount atomic.Int64
		var reads sync.WaitGroup
		for range readCount {
			time.Sleep(readDuration / 2)
			reads.Go(func() {
				batch, startedAt := buildBatch(1), time.Now()
				batch.Timeout = timeout
				if lookup.Read(t.Context(), reader, batch); batch.Items[0].Found && time.Since(startedAt) < timeout/2 {
					timelyCount.Add(1)
				}
			})
		}
		reads.Wait()
		require.Greater(t, timelyCount.Load(), int64(readCount/2*9/10))
	})
}
