package source_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// cachePause delays the reads of a cache until endsAt. With isClientKilled, the sockets report a closed peer.
type cachePause struct {
	endsAt         time.Time
	isClientKilled bool
}

type pausedSocket struct {
	net.Conn
	pause     *atomic.Pointer[cachePause]
	arrivedAt time.Time
}

// Read gives only the first read of a pause an early arrival time, as if the rest had waited in the client.
func (s *pausedSocket) Read(data []byte) (int, error) {
	byteCount, err := s.Conn.Read(data)
	s.arrivedAt = time.Now()
	if pause := s.pause.Load(); pause != nil {
		time.Sleep(time.Until(pause.endsAt))
	}
	return byteCount, err
}

func (s *pausedSocket) GetArrivalTime() time.Time { return s.arrivedAt }

func (s *pausedSocket) HasPeerClosed() bool {
	pause := s.pause.Load()
	return pause != nil && pause.isClientKilled
}

func TestPausedCacheDropsUnexpiredGoCommit(t *testing.T) {
	for name, test := range map[string]struct {
		duration       time.Duration
		isClientKilled bool
	}{
		"connection closed":        {time.Second, true},
		"ordering deadline passed": {3 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				var pause atomic.Pointer[cachePause]
				env := testenv.New(t, c.Network, c.Placement, c.caches[0].env.Self.Name, config.Default())
				listener, err := env.Endpoint.Network.Listen(t.Context(), env.Self.RESPAddress)
				require.NoError(t, err)
				env.Server = clientapi.NewServer(service.New(env, nil, c.caches[0]))
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				running.Go(func() {
					wire.AcceptConnections(t.Context(), listener, descriptors.NewConnectionLimit(100), func(ctx context.Context, socket net.Conn) {
						env.Server.ServeSocket(ctx, &pausedSocket{Conn: socket, pause: &pause})
					})
				})
				options := freshpath.Options{Addresses: []string{env.Self.RESPAddress}, DialContext: c.Network.Dial, CommitTimeout: 30 * time.Second}
				client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
				require.NoError(t, err)
				_, err = client.NewSession().Commit(t.Context(), freshpath.Set("price:1", nil))
				require.NoError(t, err)

				pause.Store(&cachePause{time.Now().Add(test.duration), test.isClientKilled})
				// The cancellation prevents a second attempt, and the size makes the first outlive the pause.
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				time.AfterFunc(10*time.Millisecond, cancel)
				running.Go(func() { _, _ = client.NewSession().Commit(ctx, freshpath.Set("price:1", make([]byte, 200<<10))) })
				time.Sleep(test.duration - 500*time.Millisecond)
				c.requireLaterWriteSurvives()
				require.NoError(t, client.Close())
			})
		})
	}
}
