package wire

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// replyDelay is that of caches near their capacity.
const replyDelay = 20 * time.Millisecond

// costlyNetwork charges writeCost for each write call, and delivers its data replyDelay later.
type costlyNetwork struct {
	Network
	writeCost  time.Duration
	writeCount atomic.Int64
}

type costlySocket struct {
	net.Conn
	network *costlyNetwork
}

func (n *costlyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	return costlySocket{socket, n}, err
}

func (s costlySocket) Write(data []byte) (int, error) {
	s.network.writeCount.Add(1)
	time.Sleep(s.network.writeCost)
	packet := string(data)
	time.AfterFunc(replyDelay, func() { _, _ = s.Conn.Write([]byte(packet)) })
	return len(data), nil
}

func dialCallers(t *testing.T, endpoint *Endpoint, count int, writeCost time.Duration) ([]*Caller, *atomic.Int64) {
	simulated, _ := startServer(t, "cluster")
	network := &costlyNetwork{Network: simulated, writeCost: writeCost}
	endpoint.Network = network
	callers := make([]*Caller, count)
	for i := range callers {
		var err error
		callers[i], err = endpoint.DialCaller(t.Context(), "server", ServiceClient)
		require.NoError(t, err)
	}
	return callers, &network.writeCount
}

func TestBusyClientBatchesByCostOfWrites(t *testing.T) {
	const costlyWrite = 90 * time.Microsecond
	for name, test := range map[string]struct {
		writeCost, expectedInterval, maxDelay time.Duration
		sendsImmediately                      bool
	}{
		"costly writes": {costlyWrite, maxHoldTime, maxHoldTime + time.Millisecond, false},
		"cheap writes":  {3200 * time.Nanosecond, 500 * time.Microsecond, 1500 * time.Microsecond, false},
		"no pacer":      {costlyWrite, 500 * time.Microsecond, costlyWrite, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			callers, writeCount := dialCallers(t, &Endpoint{SendsImmediately: test.sendsImmediately}, 10, test.writeCost)
			var reads sync.WaitGroup
			for i := range 20_000 {
				reads.Go(func() {
					startedAt := time.Now()
					_, err := callRead(callers[i%len(callers)], nil)
					assert.NoError(t, err)
					assert.LessOrEqual(t, time.Since(startedAt), replyDelay+test.maxDelay, name)
				})
				time.Sleep(50 * time.Microsecond)
			}
			reads.Wait()
			require.InEpsilon(t, test.expectedInterval, 10*time.Second/time.Duration(writeCount.Load()), 0.3, name)
		})
	}
}

func TestFixedSetOfCallersIsHeldLittle(t *testing.T) {
	for callerCount, maxLatency := range map[int]time.Duration{1: replyDelay, minPacedCalls: replyDelay, 200: 3 * replyDelay / 2} {
		synctest.Test(t, func(t *testing.T) {
			const writeCost, callCount = 90 * time.Microsecond, 200
			callers, _ := dialCallers(t, &Endpoint{}, 10, writeCost)
			startedAt := time.Now()
			var reads sync.WaitGroup
			for i := range callerCount {
				reads.Go(func() {
					for range callCount {
						_, err := callRead(callers[i%len(callers)], nil)
						assert.NoError(t, err)
					}
				})
			}
			reads.Wait()
			require.LessOrEqual(t, time.Since(startedAt)/callCount, maxLatency+writeCost, "caller count=%d", callerCount)
		})
	}
}
