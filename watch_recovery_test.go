package freshpath_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// slowConn reads at most 1 MB a second, and nothing while isSilent.
type slowConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c slowConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 16<<10)])
	time.Sleep(time.Duration(byteCount) * time.Microsecond)
	for c.isSilent.Load() {
		time.Sleep(time.Second)
	}
	return byteCount, err
}

// watchFixture is a client of one constantWatcher, over a slowConn.
type watchFixture struct {
	isSilent  *atomic.Bool
	env       *environment.Environment
	stopCache func()
	session   *freshpath.Session
}

func runWithWatchFixture(t *testing.T, valueBytes int, budget, readTimeout time.Duration, test func(*testing.T, *watchFixture)) {
	runInBubble(t, func(t *testing.T) {
		network, placement := simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleCache)}}
		cache := constantWatcher{fakeCache{env: testenv.New(t, network, placement, "a", config.Default())}, make([]byte, valueBytes), budget}
		cache.env.Server, cache.env.Self.NodeAddress = clientapi.NewServer(service.New(cache.env, cache, nil)), cache.env.Self.RESPAddress
		stopCache, isSilent := testenv.Serve(t, cache.env), &atomic.Bool{}
		options := freshpath.Options{Addresses: []string{"a:3"}, ReadTimeout: readTimeout, DialContext: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.Dial(ctx, address)
			return slowConn{conn, isSilent}, err
		}}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		defer time.Sleep(time.Minute)
		defer func() { require.NoError(t, client.Close()) }()
		defer isSilent.Store(false)
		test(t, &watchFixture{isSilent, cache.env, stopCache, client.NewSession()})
	})
}

var priceTargets = []freshpath.Target{freshpath.Key("price:1")}

func TestWatchLoadsAReplyThatOutlastsThePollTimeout(t *testing.T) {
	const valueBytes = 4_000_000
	runWithWatchFixture(t, valueBytes, time.Minute, 2*time.Second, func(t *testing.T, fixture *watchFixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for state, err := range fixture.session.Watch(ctx, priceTargets) {
			if err == nil {
				require.Len(t, state.Rows["price:1"].Value, valueBytes)
				return
			}
			require.ErrorIs(t, err, freshpath.ErrStale)
		}
	})
}

func TestWatchEndsItsBackoffWhenTheCacheReturns(t *testing.T) {
	runWithWatchFixture(t, 1, time.Second, 2*time.Second, func(t *testing.T, fixture *watchFixture) {
		// The backoff of the watch reaches 2 s in each outage, and that of the dials an eighth of the outage.
		const outageDuration, maxDelay, outageCount = 4 * time.Second, 550 * time.Millisecond, 20
		var returnsAt time.Time
		recoveryCount := 0
		for _, err := range fixture.session.Watch(t.Context(), priceTargets) {
			switch {
			case err != nil:
				stopCaches := make(chan func(), 1)
				time.AfterFunc(time.Until(returnsAt), func() { stopCaches <- testenv.Serve(t, fixture.env) })
				fixture.stopCache = func() { (<-stopCaches)() }
				continue
			case recoveryCount > 0:
				require.Less(t, time.Since(returnsAt), maxDelay, "recovery_count=%d", recoveryCount)
			}
			if recoveryCount++; recoveryCount > outageCount {
				return
			}
			fixture.stopCache()
			returnsAt = time.Now().Add(outageDuration)
		}
	})
}

func TestExpiredLeaseIsNotCalledTheBudget(t *testing.T) {
	runWithWatchFixture(t, 1, time.Hour, time.Minute, func(t *testing.T, fixture *watchFixture) {
		for state, err := range fixture.session.Watch(t.Context(), priceTargets) {
			if err != nil {
				require.ErrorContains(t, err, "within the TTL of the last state")
				return
			}
			fixture.isSilent.Store(true)
			// The refusal then precedes the timeout of the next poll.
			time.Sleep(state.TTL + time.Second)
		}
	})
}
