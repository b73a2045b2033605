package source_test

import (
	"cmp"
	"context"
	"net"
	"slices"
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
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

const congestionDuration = 3 * time.Minute

// congestedNetwork delays what is written to the addresses that match isCongested, even past Close.
type congestedNetwork struct {
	wire.Network
	isCongested atomic.Pointer[func(address string) bool]
	// delay replaces congestionDuration, unless it is zero.
	delay time.Duration
}

type congestedSocket struct {
	net.Conn
	network   *congestedNetwork
	address   string
	heldCount atomic.Int64
}

func (n *congestedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	return &congestedSocket{Conn: socket, network: n, address: address}, err
}

func (s *congestedSocket) delayAction(action func()) {
	time.AfterFunc(cmp.Or(s.network.delay, congestionDuration)+time.Duration(s.heldCount.Add(1)), action)
}

func (s *congestedSocket) Write(data []byte) (int, error) {
	if isCongested := s.network.isCongested.Load(); isCongested == nil || !(*isCongested)(s.address) {
		return s.Conn.Write(data)
	}
	held := slices.Clone(data)
	s.delayAction(func() { _, _ = s.Conn.Write(held) })
	return len(data), nil
}

func (s *congestedSocket) Close() error {
	if s.heldCount.Load() == 0 {
		return s.Conn.Close()
	}
	s.delayAction(func() { _ = s.Conn.Close() })
	return s.SetReadDeadline(time.Now())
}

// requireLaterWriteSurvives overwrites price:1, and requires that it is unchanged after the congestion.
func (c *cluster) requireLaterWriteSurvives() {
	later := commitRequest(c.caches[1], newSet("price:1", "later"))
	require.Equal(c.T, commit.OutcomeCommitted, later.Outcome)
	time.Sleep(congestionDuration + 5*time.Second)
	guarded := newSet("price:2", "")
	guarded.Conditions = []commit.Condition{{Key: []byte("price:1"), Version: later.Index}}
	require.Equal(c.T, commit.OutcomeCommitted, commitRequest(c.caches[1], guarded).Outcome)
}

// serveClients returns the addresses at which the caches take commits of the Go client.
func (c *cluster) serveClients() []string {
	var addresses []string
	for _, running := range c.caches {
		env := testenv.New(c.T, c.Network, c.Placement, running.env.Self.Name, config.Default())
		env.Server, env.Self.NodeAddress = clientapi.NewServer(service.New(env, nil, running)), env.Self.RESPAddress
		testenv.Serve(c.T, env)
		addresses = append(addresses, env.Self.RESPAddress)
	}
	return addresses
}

func TestAttemptDelayedBeforeCacheDoesNotCommitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		addresses := c.serveClients()
		network := &congestedNetwork{Network: c.Network}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), freshpath.Options{Addresses: addresses[:1], DialContext: network.Dial})
		require.NoError(t, err)
		for range 2 {
			_, err = client.NewSession().Commit(t.Context(), freshpath.Set("price:1", nil))
			require.NoError(t, err)
			network.isCongested.Store(new(func(address string) bool { return address == addresses[0] }))
		}
		require.NoError(t, client.Close())
		c.requireLaterWriteSurvives()
	})
}

// dialCongestedClient returns a client that knows the clock of each cache, and whose requests are then delayed.
func (c *cluster) dialCongestedClient(options freshpath.Options, delay time.Duration) *freshpath.Client {
	network := &congestedNetwork{Network: c.Network, delay: delay}
	options.Addresses, options.DialContext = c.serveClients(), network.Dial
	client, err := freshpath.Dial(clock.WithClock(c.T.Context(), clock.NewRuntime()), options)
	require.NoError(c.T, err)
	_, err = client.NewSession().Commit(c.T.Context(), freshpath.Set("price:1", nil))
	require.NoError(c.T, err)
	network.isCongested.Store(new(func(string) bool { return true }))
	return client
}

// A call ends at its attempt's reply or at its timeout, whichever is first. Until then the attempt can still commit, which a slow link needs.
func TestReturnedCommitCannotOverwriteNextOne(t *testing.T) {
	const defaultTimeout, replyDelay = 5 * time.Second, 100 * time.Millisecond
	cancelCommit := func(_ *freshpath.Client, cancel context.CancelFunc) { cancel() }
	closeClient := func(client *freshpath.Client, _ context.CancelFunc) { _ = client.Close() }
	for name, test := range map[string]struct {
		delay, timeout, maxDuration time.Duration
		interrupt                   func(*freshpath.Client, context.CancelFunc)
	}{
		"canceled within the lifetime":         {time.Second, defaultTimeout, time.Second + replyDelay, cancelCommit},
		"canceled on a slow link":              {2500 * time.Millisecond, defaultTimeout, 2500*time.Millisecond + replyDelay, cancelCommit},
		"canceled":                             {5500 * time.Millisecond, defaultTimeout, defaultTimeout, cancelCommit},
		"connection lost":                      {time.Second, defaultTimeout, defaultTimeout, closeClient},
		"canceled with a short timeout":        {2500 * time.Millisecond, commit.MaxOrderingDelay, commit.MaxOrderingDelay, cancelCommit},
		"connection lost with a short timeout": {time.Second, commit.MaxOrderingDelay, commit.MaxOrderingDelay, closeClient},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				client := c.dialCongestedClient(freshpath.Options{CommitTimeout: test.timeout}, test.delay)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				time.AfterFunc(100*time.Millisecond, func() { test.interrupt(client, cancel) })
				time.AfterFunc(200*time.Millisecond, cancel)
				startedAt := time.Now()
				_, err := client.NewSession().Commit(ctx, freshpath.Set("price:1", []byte("first")))
				if err != nil {
					require.ErrorIs(t, err, freshpath.ErrUnknownOutcome)
				}
				require.LessOrEqual(t, time.Since(startedAt), test.maxDuration)
				require.NoError(t, client.Close())
				c.requireLaterWriteSurvives()
			})
		})
	}
}

func TestCommitSucceedsOnLinkSlowerThanAttemptLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).dialCongestedClient(freshpath.Options{CommitTimeout: 30 * time.Second}, 2900*time.Millisecond)
		for _, valueBytes := range []int{1, 200 << 10} {
			_, err := client.NewSession().Commit(t.Context(), freshpath.Set("price:1", make([]byte, valueBytes)))
			require.NoError(t, err)
		}
		require.NoError(t, client.Close())
		time.Sleep(time.Minute)
	})
}

func TestLargeCommitsOnSlowLinkNeedOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).dialCongestedClient(freshpath.Options{}, 2900*time.Millisecond)
		_, err := client.NewSession().Commit(t.Context(), freshpath.Set("price:1", make([]byte, 100<<10)))
		require.NoError(t, err)
		require.NoError(t, client.Close())
		time.Sleep(time.Minute)
	})
}

// sharedUplinkSocket gets bytesPerSecond of a link that other processes fill.
type sharedUplinkSocket struct {
	net.Conn
	bytesPerSecond time.Duration
}

func (s sharedUplinkSocket) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / s.bytesPerSecond)
	return s.Conn.Write(data)
}

// Each commit needs 3 of its 5 s, so it has time for one attempt. That includes the first, and one after an idle period.
func TestSmallCommitsOnSharedUplinkNeedOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueBytes = 9000
		c := startCluster(t)
		options := freshpath.Options{Addresses: c.serveClients()[:1]}
		options.DialContext = func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := c.Network.Dial(ctx, address)
			return sharedUplinkSocket{socket, valueBytes / 3}, err
		}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		defer time.Sleep(time.Minute) // The writes of hedges end.
		defer func() { require.NoError(t, client.Close()) }()
		for _, idleDuration := range []time.Duration{0, 5 * time.Second, 5 * time.Minute} {
			time.Sleep(idleDuration)
			_, err = client.NewSession().Commit(t.Context(), freshpath.Set("price:1", make([]byte, valueBytes)))
			require.NoError(t, err, "idleDuration=%v", idleDuration)
		}
	})
}

func TestRetryDelayedBeforeSourceDoesNotCommitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		network := &congestedNetwork{Network: c.Network}
		env, _ := c.newEnvironment("cache-0")
		env.Endpoint.Network, env.Self.NodeAddress = network, "congested:1"
		forwarder := write.New(env)
		stop := testenv.Serve(t, env, forwarder.Run)
		request := newSet("price:1", "first")
		request.ID = []byte("id")
		require.Equal(t, commit.OutcomeCommitted, commitRequest(forwarder, request).Outcome)
		network.isCongested.Store(new(func(string) bool { return true }))
		require.Equal(t, commit.OutcomeUnknown, commitRequest(forwarder, request).Outcome)
		stop()
		// An earlier write would make the batch's KnownIndex reveal its age.
		time.Sleep(congestionDuration - 10*time.Second)
		c.requireLaterWriteSurvives()
	})
}

func TestCommitsFailWithinTimeoutWhileSourceIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitCount, commitTimeout = 3000, 5 * time.Second
		c := startClusterWithRelays(t, relayNames)
		options := freshpath.Options{Addresses: c.serveClients(), DialContext: c.Network.Dial, CommitTimeout: commitTimeout}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		for _, running := range c.members {
			running.stop()
		}
		time.Sleep(time.Second)
		durations, errs := make([]time.Duration, commitCount), make([]error, commitCount)
		var commits sync.WaitGroup
		for i := range commitCount {
			commits.Go(func() {
				start := time.Now()
				_, errs[i] = client.NewSession().Commit(t.Context(), freshpath.Set("price:1", nil))
				durations[i] = time.Since(start)
			})
			time.Sleep(2 * time.Millisecond)
		}
		commits.Wait()
		require.NoError(t, client.Close())
		for _, err := range errs {
			require.ErrorIs(t, err, freshpath.ErrUnavailable)
		}
		slices.Sort(durations)
		t.Logf("median=%v slowest=%v", durations[commitCount/2], durations[commitCount-1])
		require.LessOrEqual(t, durations[commitCount/2], 2100*time.Millisecond)
		require.LessOrEqual(t, durations[commitCount-1], commitTimeout)
	})
}
