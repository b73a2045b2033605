package wire_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	methodEcho = wire.FirstServiceMethod + iota
	// methodClose is answered, and then its connection is closed.
	methodClose
)

// runOverTCP runs test, without and with encryption, against a server that charges budget for its input.
func runOverTCP(t *testing.T, test func(t *testing.T, dial func() *wire.Caller, budget *memory.InputBudget)) {
	for name, isEncrypted := range map[string]bool{"plaintext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			acceptor, dialer, budget := &wire.Endpoint{}, &wire.Endpoint{Network: wire.TCP{}}, new(memory.InputBudget)
			require.NoError(t, acceptor.AdoptClusterID("cluster"))
			server := wire.NewServer(acceptor)
			if isEncrypted {
				guard, access := testenv.NewGuard(t)
				server.Guard, dialer.TLSConfig, dialer.Token = guard, access.TLSConfig, access.Token
			}
			server.Handle(wire.ServiceClient, func(_ context.Context, conn *wire.Conn) {
				conn.LimitInput(budget, func() error { return nil })
				wire.ServeCalls(conn, func(call wire.Call) {
					if call.ReplyInline(wire.EncodeBytes(call.Payload)); call.Method == methodClose {
						conn.FlushInline()
						conn.Close()
					}
				})
			})
			listener, err := wire.TCP{}.Listen(t.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() { server.Serve(t.Context(), listener) })
			test(t, func() *wire.Caller {
				caller, err := dialer.DialCaller(t.Context(), listener.Addr().String(), wire.ServiceClient)
				require.NoError(t, err)
				t.Cleanup(caller.Close)
				return caller
			}, budget)
		})
	}
}

func TestPipelinedFramesOfAllSizes(t *testing.T) {
	runOverTCP(t, func(t *testing.T, dial func() *wire.Caller, budget *memory.InputBudget) {
		caller, input := dial(), make([]byte, 2<<20)
		_, _ = rand.Read(input)
		var replies sync.WaitGroup
		for offset := range 20 {
			for _, byteCount := range []int{0, 100, 5000, 16<<10 - 20, 32<<10 - 20, 100, 1 << (offset + 1)} {
				expected := input[offset:][:byteCount+offset]
				replies.Add(1)
				_, err := caller.StartCall(methodEcho, wire.EncodeBytes(expected), func(actual []byte, err error) {
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(expected, actual))
					replies.Done()
				})
				require.NoError(t, err)
			}
		}
		replies.Wait()
		require.Eventually(t, func() bool { return budget.GetUsedBytes() == 0 }, 10*time.Second, time.Millisecond)
	})
}

func TestCloseThatArrivesWithLastReplyIsNoticed(t *testing.T) {
	runOverTCP(t, func(t *testing.T, dial func() *wire.Caller, _ *memory.InputBudget) {
		caller := dial()
		// The reader is held in the first callback, so that the second reply and the close raise one event.
		_, err := caller.StartCall(methodEcho, nil, func([]byte, error) {
			_, _ = caller.StartCall(methodClose, nil, func(_ []byte, err error) { assert.NoError(t, err) })
			time.Sleep(50 * time.Millisecond)
		})
		require.NoError(t, err)
		select {
		case <-caller.Closed():
		case <-time.After(5 * time.Second):
			t.Fatal("the connection is still open")
		}
	})
}

func TestIdleConnectionsHoldNoBuffers(t *testing.T) {
	if _, hasEvents := dialLoopback(t).(wire.EventSocket); !hasEvents {
		t.Skip("this build reads with blocking calls")
	}
	measureHeap := func() int {
		var statistics runtime.MemStats
		// The second collection empties the pools.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	runOverTCP(t, func(t *testing.T, dial func() *wire.Caller, _ *memory.InputBudget) {
		const connectionCount = 100
		initialBytes := measureHeap()
		for range connectionCount {
			_, err := dial().Call(t.Context(), methodEcho, wire.EncodeBytes(make([]byte, 30_000)))
			require.NoError(t, err)
		}
		require.Less(t, (measureHeap()-initialBytes)/connectionCount, 24<<10, "bytes of both ends")
	})
}

func dialLoopback(t *testing.T) net.Conn {
	listener, err := wire.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	socket, err := wire.TCP{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), listener.Close() })
	return socket
}
