package fault

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

var dialerNames, acceptorNames = []string{"dialer"}, []string{"acceptor"}

// connectNodes returns the two ends of a connection whose dialer follows state.
func connectNodes(t *testing.T, state *watch.Value[*State]) (dialed, accepted net.Conn) {
	ctx, cancel := context.WithCancel(t.Context())
	injector := NewInjector("dialer", state, clock.NewRuntime())
	go injector.Run(ctx)
	placement := watch.NewValue(&topology.Map{Nodes: []topology.Node{{Name: "acceptor", NodeAddress: "acceptor:1"}}})
	network := injector.WrapNetwork(simnet.New(), placement)
	listener, err := network.Listen(ctx, "acceptor:1")
	require.NoError(t, err)
	dialed, err = network.Dial(ctx, "acceptor:1")
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		cancel()
		_, _ = accepted.Close(), listener.Close()
	})
	return dialed, accepted
}

func TestBytesSurviveAnySequenceOfFaults(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			state, random := watch.NewValue(&State{}), rand.New(rand.NewPCG(seed, 0))
			dialed, accepted := connectNodes(t, state)
			sent := make([]byte, 1<<20)
			_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
			go func() { _, _ = io.Copy(accepted, accepted) }()
			go func() {
				const chunkBytes = 4 << 10
				for offset := 0; offset < len(sent); offset += chunkBytes {
					_, _ = dialed.Write(sent[offset : offset+chunkBytes])
					time.Sleep(10 * time.Millisecond)
				}
			}()
			echoed := make(chan []byte, 1)
			go func() {
				content, _ := io.ReadAll(io.LimitReader(dialed, int64(len(sent))))
				echoed <- content
			}()
			for range 50 {
				delay := Delay{Duration: time.Duration(random.IntN(200)) * time.Millisecond, Jitter: time.Duration(random.IntN(50)) * time.Millisecond}
				current := state.Load()
				state.Store([]*State{
					current.WithDelay(dialerNames, acceptorNames, delay), current.WithDelay(acceptorNames, dialerNames, delay),
					current.WithPartition(dialerNames), current.WithoutFaults(),
				}[random.IntN(4)])
				time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			}
			state.Store(&State{})
			require.True(t, string(sent) == string(<-echoed), "seed=%d", seed)
			time.Sleep(time.Second)
		})
	}
}

func TestPartitionIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := watch.NewValue(&State{})
		dialed, accepted := connectNodes(t, state)
		state.Store(state.Load().WithPartition(acceptorNames))
		_, err := accepted.Write([]byte("last"))
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
		time.AfterFunc(time.Minute, func() { state.Store(&State{}) })
		start := time.Now()
		first := make([]byte, 1)
		_, err = dialed.Read(first)
		require.NoError(t, err)
		require.Equal(t, time.Minute, time.Since(start))
		rest, err := io.ReadAll(dialed)
		require.NoError(t, err)
		require.Equal(t, "last", string(first)+string(rest))
	})
}

func TestDelayKeepsBackPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := watch.NewValue(State{}.WithDelay(dialerNames, acceptorNames, Delay{Duration: 10 * time.Millisecond}))
		dialed, _ := connectNodes(t, state)
		var writtenBytes atomic.Int64
		const maxHeldBytes = 16 << 20
		go func() {
			for chunk := make([]byte, transferBytes); writtenBytes.Load() < maxHeldBytes; writtenBytes.Add(transferBytes) {
				if _, err := dialed.Write(chunk); err != nil {
					return
				}
			}
		}()
		time.Sleep(time.Minute)
		require.Greater(t, writtenBytes.Load(), int64(bytesPerSecond/100))
		require.Less(t, writtenBytes.Load(), int64(maxHeldBytes))
	})
}

func TestDriftChangesRateWithoutJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := watch.NewValue(&State{})
		injector := NewInjector("dialer", state, clock.NewRuntime())
		start := injector.Now()
		for _, step := range []struct {
			driftPPM float64
			expected time.Duration
		}{{1000, 1001 * time.Millisecond}, {0, 2001 * time.Millisecond}, {-2000, 2999 * time.Millisecond}} {
			before := injector.Now()
			state.Store(state.Load().WithClock(dialerNames, ClockSkew{Offset: time.Hour, DriftPPM: step.driftPPM}))
			require.Equal(t, before, injector.Now())
			time.Sleep(time.Second)
			require.Equal(t, step.expected, injector.Now().Sub(start))
		}
	})
}
