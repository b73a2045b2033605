package freshpath_test

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// fakeCluster is caches that answer every key with itself, and the link to them.
type fakeCluster struct {
	network      *simnet.Network
	stops        []func()
	environments []*environment.Environment

	mutex      sync.Mutex
	asOf       freshness.CommitIndex
	age        time.Duration
	replyDelay time.Duration
	// byteDelay is added to it for each byte, and stockDelay for each answer for the key stock:1.
	byteDelay, stockDelay time.Duration
	// reachesFloors raises the as-of of each answer to its floor.
	reachesFloors bool
	// results are returned by successive commits; the last one repeats.
	results    []commit.Result
	requestIDs []string
	// ages replace age for single caches, and readCounts count their keys.
	ages       map[string]time.Duration
	readCounts map[string]int
	// readCost is how long each key occupies a cache's core.
	readCost time.Duration
	// silentAddress receives nothing that the client sends.
	silentAddress string
	// writeCount counts the client's write calls. Those on a socket from before the last of rebootCount reboots fail.
	writeCount, rebootCount int
	// editAnswer, if set, follows each answer.
	editAnswer func(cacheName string, batch *lookup.Batch, item *lookup.Item)
	// commitDelay is the source's latency, which a clock query does not wait for.
	commitDelay    time.Duration
	leaderlessName string
	// hasEpochs makes the descriptions have an epoch limit.
	hasEpochs bool
}

func (c *fakeCluster) update(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
}

type fakeCache struct {
	*fakeCluster
	env *environment.Environment
	// core is a lock.
	core chan struct{}
}

func (c fakeCache) ReadResident(batch *lookup.Batch) bool {
	var cost time.Duration
	c.core <- struct{}{}
	defer func() { time.Sleep(cost); <-c.core }()
	c.update(func() {
		c.readCounts[c.env.Self.Name] += len(batch.Items)
		cost = time.Duration(len(batch.Items)) * c.readCost
		for i := range batch.Items {
			item := &batch.Items[i]
			table, _ := c.env.Config.Load().ResolveKey(item.Key)
			if !item.BindDefinition(table.ComputeDefinitionID()) {
				continue
			}
			item.Answer = lookup.Answer{
				State: lookup.StateAnswered, Found: true, Value: item.Key, Version: 1, AsOf: c.asOf,
				Moment: freshness.NewMoment(c.env.Clock.Now().Add(-cmp.Or(c.ages[c.env.Self.Name], c.age))), Limits: table.Path.Limits.TightenBudget(batch.Budget),
			}
			if c.reachesFloors {
				item.AsOf = max(item.AsOf, item.Floor)
			}
			if c.editAnswer != nil {
				c.editAnswer(c.env.Self.Name, batch, item)
			}
		}
	})
	return true
}

func (fakeCache) ReadPending(context.Context, *lookup.Batch) {}
func (c fakeCache) NewSequence() commit.Sequence             { return c }

func (c fakeCache) Submit(request *commit.Request, onResult func(commit.Result)) {
	c.update(func() {
		if c.env.Self.Name == c.leaderlessName {
			onResult(commit.Result{Outcome: commit.OutcomeUnavailable, Code: commit.CodeNoLeader})
			return
		}
		if result := c.results[min(len(c.requestIDs), len(c.results)-1)]; c.commitDelay == 0 || request.IsClockQuery() {
			onResult(result)
		} else {
			time.AfterFunc(c.commitDelay, func() { onResult(result) })
		}
		if !request.IsClockQuery() {
			c.requestIDs = append(c.requestIDs, string(request.ID))
		}
	})
}

// delayedSocket holds each reply after the cache has sent it.
type delayedSocket struct {
	net.Conn
	cluster     *fakeCluster
	address     string
	rebootCount int
}

func (s delayedSocket) Write(data []byte) (int, error) {
	var isSilent, isReset bool
	s.cluster.update(func() {
		s.cluster.writeCount++
		isSilent, isReset = s.cluster.silentAddress == s.address, s.cluster.rebootCount != s.rebootCount
	})
	if isReset {
		return 0, syscall.ECONNRESET
	}
	if isSilent {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func (s delayedSocket) Read(data []byte) (int, error) {
	count, err := s.Conn.Read(data)
	var delay time.Duration
	s.cluster.update(func() {
		delay = s.cluster.replyDelay + time.Duration(count)*s.cluster.byteDelay +
			time.Duration(bytes.Count(data[:count], []byte("stock:1")))*s.cluster.stockDelay
	})
	if err == nil {
		time.Sleep(delay)
	}
	return count, err
}

func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster, *freshpath.Client)) {
	runWithOptions(t, freshpath.Options{}, test)
}

// runWithOptions starts the caches a and b in the client's region, and the cache remote in another.
func runWithOptions(t *testing.T, options freshpath.Options, test func(*testing.T, *fakeCluster, *freshpath.Client)) {
	runInBubble(t, func(t *testing.T) {
		cluster := &fakeCluster{network: simnet.New(), asOf: 10, ages: map[string]time.Duration{}, readCounts: map[string]int{}}
		placement := &topology.Map{}
		for _, name := range []string{"a", "b", "remote"} {
			placement.Nodes = append(placement.Nodes, testenv.NewNode(name, topology.RoleCache))
		}
		placement.Nodes[2].Region = "other"
		for _, node := range placement.Nodes {
			cache := fakeCache{cluster, testenv.New(t, cluster.network, placement, node.Name, config.Default()), make(chan struct{}, 1)}
			cache.env.Server = clientapi.NewServer(service.New(cache.env, cache, cache))
			cache.env.Self.NodeAddress = node.RESPAddress
			cluster.environments = append(cluster.environments, cache.env)
			cluster.stops = append(cluster.stops, testenv.Serve(t, cache.env))
		}
		options.Addresses = []string{"unreachable:1", "a:3"}
		options.DialContext = func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := cluster.network.Dial(ctx, address)
			cluster.update(func() { socket = delayedSocket{socket, cluster, address, cluster.rebootCount} })
			return socket, err
		}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		defer time.Sleep(time.Minute)
		defer func() { require.NoError(t, client.Close()) }()
		test(t, cluster, client)
	})
}

func TestGetManyKeepsKeyOrderAcrossCachesAndFailsOver(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		keys := []string{"price:{a}:1", "stock:{b}:1", "order:{a}:2", "card:{b}:2"}
		for range 2 {
			results, err := client.NewSession().GetMany(t.Context(), keys)
			require.NoError(t, err)
			for i, result := range results {
				require.NoError(t, result.Err)
				require.Equal(t, keys[i], string(result.Value))
			}
			cluster.stops[0]()
		}
		_, err := client.NewSession().GetMany(t.Context(), []string{"price:1", "prize:1"})
		require.ErrorIs(t, err, freshpath.ErrInvalid)
	})
}

func TestGetCountsDelayOfReplyAsAge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		cluster.update(func() { cluster.age = 1500 * time.Millisecond })
		result, err := session.Get(t.Context(), "order:1")
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, result.Age+result.TTL)

		cluster.update(func() { cluster.replyDelay = 600 * time.Millisecond })
		_, err = session.Get(t.Context(), "order:1")
		require.ErrorIs(t, err, freshpath.ErrStale)

		result, err = session.Get(t.Context(), "stock:1", freshpath.WithBudget(2*time.Second))
		require.NoError(t, err)
		require.True(t, result.Degraded)
		require.GreaterOrEqual(t, result.Age, 2100*time.Millisecond)
	})
}

func TestSessionFloorsSurviveTokenAndApplyPerPath(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.results = []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 20}} })
		original := client.NewSession()
		_, err := original.Get(t.Context(), "rec:1")
		require.NoError(t, err)
		_, err = original.Commit(t.Context(), freshpath.Set("stock:1", nil))
		require.NoError(t, err)

		session, err := client.ResumeSession(original.EncodeToken())
		require.NoError(t, err)
		cluster.update(func() { cluster.asOf = 9 })
		results, err := session.GetMany(t.Context(), []string{"stock:1", "card:1", "rec:1", "order:1"})
		require.NoError(t, err)
		for _, result := range results[:3] {
			require.ErrorIs(t, result.Err, freshpath.ErrStale)
		}
		require.NoError(t, results[3].Err)

		_, err = client.ResumeSession("AQF4AA")
		require.ErrorIs(t, err, freshpath.ErrForeignSession)
		_, err = client.ResumeSession("not a token")
		require.ErrorIs(t, err, freshpath.ErrInvalid)
	})
}

func TestCommitRetriesWithOneIDAndReportsWeakestOutcome(t *testing.T) {
	unknown, unavailable := commit.Result{Outcome: commit.OutcomeUnknown}, commit.Result{Outcome: commit.OutcomeUnavailable}
	conflict := commit.Result{Outcome: commit.OutcomeConflict, Index: 5, Conflicts: []commit.Condition{{Key: []byte("price:1"), Version: 4}}}
	for _, test := range []struct {
		results  []commit.Result
		expected error
	}{
		{[]commit.Result{unavailable, unknown, {Outcome: commit.OutcomeCommitted, Index: 7}}, nil},
		{[]commit.Result{unknown, conflict}, freshpath.ErrConflict},
		{[]commit.Result{unavailable}, freshpath.ErrUnavailable},
		{[]commit.Result{unknown, unavailable}, freshpath.ErrUnknownOutcome},
		{[]commit.Result{unavailable, {Outcome: commit.OutcomeInvalid}}, freshpath.ErrInvalid},
		{[]commit.Result{unknown, {Outcome: commit.OutcomeInvalid}}, freshpath.ErrUnknownOutcome},
		{[]commit.Result{unknown, {Outcome: commit.OutcomeInvalid}, {Outcome: commit.OutcomeCommitted, Index: 7}}, nil},
	} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			cluster.update(func() { cluster.results = test.results })
			_, err := client.NewSession().Commit(t.Context(), freshpath.IfVersion("price:1", 3), freshpath.Delete("order:1"))
			require.ErrorIs(t, err, test.expected)
			cluster.update(func() {
				require.Greater(t, len(cluster.requestIDs), 1)
				require.Len(t, slices.Compact(cluster.requestIDs), 1)
			})
		})
	}
}

func TestGetManyIntoReplacesEarlierResults(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		var buffer freshpath.Buffer
		session := client.NewSession()
		for _, keys := range [][]string{{"price:{a}:1", "stock:{b}:1", "order:{a}:2"}, {"rec:{b}:long-key"}, {}, {"order:{b}:1", "order:{a}:3"}} {
			results, err := session.GetManyInto(t.Context(), &buffer, keys)
			require.NoError(t, err)
			require.Len(t, results, len(keys))
			for i, result := range results {
				require.Equal(t, keys[i], string(result.Value))
			}
		}
		cluster.update(func() { cluster.age = time.Minute })
		results, err := session.GetManyInto(t.Context(), &buffer, []string{"order:{b}:1"})
		require.NoError(t, err)
		require.ErrorIs(t, results[0].Err, freshpath.ErrStale)
		require.Equal(t, freshpath.Result{Err: results[0].Err}, results[0])
	})
}

func TestReadEndsWithItsContext(t *testing.T) {
	for _, hedgeDelay := range []time.Duration{20 * time.Millisecond, time.Second} {
		runWithOptions(t, freshpath.Options{HedgeDelay: hedgeDelay}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			measureRead := func(ctx context.Context, expected error) time.Duration {
				startedAt := time.Now()
				_, err := client.NewSession().Get(ctx, "order:1")
				require.ErrorIs(t, err, expected)
				return time.Since(startedAt)
			}
			measureRead(t.Context(), nil)
			cluster.update(func() { cluster.replyDelay = time.Second })
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			require.Equal(t, time.Millisecond, measureRead(ctx, context.DeadlineExceeded))
			ctx, cancel = context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, cancel)
			require.LessOrEqual(t, measureRead(ctx, context.Canceled), 25*time.Millisecond)
		})
	}
}

func TestSingleTableReadRejectsAnswerBelowFloor(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		for _, asOf := range []freshness.CommitIndex{10, 12} {
			cluster.update(func() { cluster.asOf = asOf })
			_, err := session.Get(t.Context(), "order:1")
			require.NoError(t, err)
		}
		cluster.update(func() { cluster.asOf = 11 })
		result, err := session.Get(t.Context(), "order:1")
		require.ErrorIs(t, err, freshpath.ErrStale)
		require.Equal(t, freshpath.Result{Err: err}, result)
	})
}
