package freshpath_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// bufferedConn takes its peer's output at once, and delivers it at 1 MB/s.
type bufferedConn struct {
	net.Conn
	input *io.PipeReader
}

func newBufferedConn(conn net.Conn) bufferedConn {
	input, output := io.Pipe()
	chunks := make(chan []byte, 1<<16)
	go func() {
		defer close(chunks)
		for {
			chunk := make([]byte, 16<<10)
			byteCount, err := conn.Read(chunk)
			if chunks <- chunk[:byteCount]; err != nil {
				return
			}
		}
	}()
	go func() {
		for chunk := range chunks {
			time.Sleep(time.Duration(len(chunk)) * time.Microsecond)
			_, _ = output.Write(chunk) // It fails after Close.
		}
		_ = output.Close()
	}()
	return bufferedConn{conn, input}
}

func (c bufferedConn) Read(data []byte) (int, error) { return c.input.Read(data) }

func (c bufferedConn) Close() error {
	_ = c.input.Close()
	return c.Conn.Close()
}

// largeValueCache answers each key with 1 MB.
type largeValueCache struct{ fakeCache }

func (c largeValueCache) ReadResident(batch *lookup.Batch) bool {
	for i := range batch.Items {
		batch.Items[i].Answer = lookup.Answer{
			State: lookup.StateAnswered, Found: true, Value: make([]byte, 1_000_000), Version: 1, AsOf: 1,
			Moment: freshness.NewMoment(c.env.Clock.Now()), Limits: freshness.Limits{Budget: 10 * time.Minute},
		}
	}
	return true
}

func TestPingBehindRepliesClosesNoConnectionWithinReadTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		network, placement := simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleCache)}}
		cache := largeValueCache{fakeCache{env: testenv.New(t, network, placement, "a", config.Default())}}
		cache.env.Server, cache.env.Self.NodeAddress = clientapi.NewServer(service.New(cache.env, cache, nil)), cache.env.Self.RESPAddress
		testenv.Serve(t, cache.env)
		host := network.NewHost("client")
		dialBuffered := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := host.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return newBufferedConn(conn), nil
		}
		options := freshpath.Options{Addresses: []string{"a:3"}, DialContext: dialBuffered, ReadTimeout: time.Minute}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		defer time.Sleep(time.Minute)
		defer func() { require.NoError(t, client.Close()) }()
		var reads sync.WaitGroup
		for i := range 12 {
			reads.Go(func() {
				_, err := client.NewSession().Get(t.Context(), fmt.Sprint("rec:", i))
				assert.NoError(t, err)
			})
		}
		reads.Wait()
	})
}
