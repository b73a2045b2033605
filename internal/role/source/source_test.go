package source_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// recordingSink keeps every change of a stream.
type recordingSink struct {
	mutex   sync.Mutex
	changes change.Batch
	// isResumed fails a second reset, which would hide changes.
	isResumed bool
}

func (s *recordingSink) ApplySegment(segment change.Segment) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changes = append(s.changes, segment.Changes...)
	return nil
}

func (s *recordingSink) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	if s.isResumed {
		return nil, fmt.Errorf("unexpected reset to index=%d", index)
	}
	s.isResumed = true
	return s, nil
}

func (s *recordingSink) AddRows(change.Batch) error { return nil }
func (s *recordingSink) Commit() error              { return nil }
func (s *recordingSink) Abort()                     {}

func (c *cluster) startRecording() (*recordingSink, *freshness.Tracker) {
	env, runInjector := c.newEnvironment("replica-0")
	sink, tracker, pool := &recordingSink{}, freshness.NewTracker(0), routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock)
	c.T.Cleanup(pool.Close)
	follower := streaming.NewFollower(env, pool, stream.FollowerOptions{
		Request:        stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, Reset: stream.ResetToPosition},
		ListCandidates: func() []stream.Candidate { return stream.NewCandidates(members.List(c.Placement)) },
		GetBudget:      func() time.Duration { return 2 * time.Second },
		Sink:           sink, Tracker: tracker,
	})
	testenv.Serve(c.T, env, runInjector, follower.Run)
	poller.WaitUntil(c.T, "a subscription", func() bool { return tracker.Load().Position > 0 })
	return sink, tracker
}

// injectRandomFaults ends with a healed cluster. It wipes a member only while the others are ready.
func (c *cluster) injectRandomFaults(random *rand.Rand, faultCount int, afterEach func(time.Duration)) {
	for range faultCount {
		name := memberNames[random.IntN(len(memberNames))]
		if random.IntN(2) == 0 {
			name = c.waitForLeader()
		}
		switch random.IntN(7) {
		case 0, 1:
			c.restartMember(name, false)
		case 2:
			c.waitUntilReady()
			c.restartMember(name, true)
		case 3:
			c.PartitionNodes(name)
		case 4:
			c.PartitionNodes(name, "cache-0")
		case 5:
			c.DelayLinks([]string{"cache-0", "cache-1"}, []string{name}, fault.Delay{Duration: 3 * time.Second})
		case 6:
			c.DelayLinks([]string{name}, []string{"cache-0", "cache-1"}, fault.Delay{Duration: time.Second, Jitter: time.Second})
			time.Sleep(300 * time.Millisecond)
			c.restartMember(name, false)
		}
		afterEach(time.Duration(random.IntN(3500)) * time.Millisecond)
		c.HealFaults()
		afterEach(time.Duration(random.IntN(700)) * time.Millisecond)
	}
	c.waitUntilReady()
}

// writer pipelines numbered writes to one key on one Sequence. Some are large enough for the bulk lane.
type writer struct {
	key       string
	mutex     sync.Mutex
	results   map[int]commit.Result
	slowest   time.Duration
	sentCount int
}

func (w *writer) submitUntilDone(ctx context.Context, sequence commit.Sequence) {
	for ; watch.Sleep(ctx, 23*time.Millisecond); w.sentCount++ {
		number, sentAt, request := w.sentCount, time.Now(), newSet(w.key, strconv.Itoa(w.sentCount))
		for i := 0; number%5 == 0 && i < 40; i++ {
			request.Writes = append(request.Writes, commit.Write{Key: []byte("rec:filler")})
		}
		sequence.Submit(&request, func(result commit.Result) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.results[number], w.slowest = result, max(w.slowest, time.Since(sentAt))
		})
	}
}

func (w *writer) checkAgainstLog(t *testing.T, log change.Batch) {
	indexes, previous := map[int]freshness.CommitIndex{}, -1
	for written := range log.All() {
		if string(written.Key) == w.key {
			number, err := strconv.Atoi(string(written.Value))
			require.NoError(t, err)
			require.Greater(t, number, previous, "key=%s was written twice or out of order", w.key)
			indexes[number], previous = written.Index, number
		}
	}
	require.Len(t, w.results, w.sentCount)
	require.LessOrEqual(t, w.slowest, 2500*time.Millisecond)
	require.Greater(t, len(indexes), w.sentCount/4, "too few commits for the run to mean anything")
	for number, result := range w.results {
		if result.Outcome != commit.OutcomeUnknown {
			require.Equal(t, result.Index, indexes[number], "key=%s number=%d result=%+v", w.key, number, result)
		}
	}
}

// checkSequences runs writers during injectFaults, and compares their results with the log.
func (c *cluster) checkSequences(t *testing.T, injectFaults func()) {
	sink, tracker := c.startRecording()
	ctx, stopWriters := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	var writers []*writer
	for i := range 3 {
		w := &writer{key: fmt.Sprint("order:", i), results: map[int]commit.Result{}}
		writers = append(writers, w)
		goroutines.Go(func() { w.submitUntilDone(ctx, c.caches[i%2].NewSequence()) })
	}
	injectFaults()
	time.Sleep(2 * time.Second)
	stopWriters()
	goroutines.Wait()
	time.Sleep(3 * time.Second)
	last := commitRequest(c.caches[0], newSet("order:last", ""))
	require.Equal(t, commit.OutcomeCommitted, last.Outcome, last.Reason)
	poller.WaitUntil(c.T, "the stream", func() bool { return tracker.Load().Position >= last.Index })
	sink.mutex.Lock()
	defer sink.mutex.Unlock()
	for _, w := range writers {
		w.mutex.Lock()
		w.checkAgainstLog(t, sink.changes)
		w.mutex.Unlock()
	}
}

func TestSequencesSurviveRandomFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 30*time.Millisecond, 80*time.Millisecond)
				c.checkSequences(t, func() { c.injectRandomFaults(rand.New(rand.NewPCG(seed, 0)), 6, time.Sleep) })
			})
		})
	}
}

func TestWatermarksCoverAcknowledgedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 30*time.Millisecond, 80*time.Millisecond)
		var mutex sync.Mutex
		acknowledgedAt := map[freshness.CommitIndex]time.Time{}
		freshCount := 0
		checkMembers := func(duration time.Duration) {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(17 * time.Millisecond) {
				request := newSet("price:a", "1")
				c.caches[1].NewSequence().Submit(&request, func(result commit.Result) {
					mutex.Lock()
					defer mutex.Unlock()
					acknowledgedAt[result.Index] = time.Now()
				})
				for name, running := range c.members {
					status := running.GetStatus()
					age := status.Moment.ComputeAge(running.env.Clock.Now())
					if age < 300*time.Millisecond {
						freshCount++
					}
					mutex.Lock()
					for index := status.AppliedIndex + 1; index < status.AppliedIndex+50; index++ {
						if at, ok := acknowledgedAt[index]; ok && age < time.Since(at) {
							t.Errorf("member=%s at index=%d claims age=%v, but index=%d was acknowledged %v ago", name, status.AppliedIndex, age, index, time.Since(at))
						}
					}
					mutex.Unlock()
				}
			}
		}
		c.PartitionNodes(c.waitForLeader())
		checkMembers(3 * time.Second)
		c.HealFaults()
		c.injectRandomFaults(rand.New(rand.NewPCG(1, 1)), 5, checkMembers)
		require.Greater(t, freshCount, 500)
	})
}

func TestRequestIDIsRememberedForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		write, conflict := newSet("order:a", "placed"), newSet("order:a", "again")
		write.ID, conflict.ID, conflict.Conditions = []byte("write"), []byte("conflict"), []commit.Condition{{Key: []byte("order:a")}}
		expected := []commit.Result{commitRequest(c.caches[0], write), commitRequest(c.caches[0], conflict)}
		require.Equal(t, commit.OutcomeCommitted, expected[0].Outcome)
		require.Equal(t, []commit.Condition{{Key: []byte("order:a"), Version: expected[0].Index}}, expected[1].Conflicts)
		start := time.Now()
		removal := commit.Request{Writes: []commit.Write{{Key: []byte("order:a"), IsDelete: true}, {Key: []byte("order:b"), IsDelete: true}}}
		require.Equal(t, 1, commitRequest(c.caches[0], removal).DeletedCount)

		c.SkewClocks(memberNames, fault.ClockSkew{Offset: time.Hour, DriftPPM: 1000})
		c.restartMember(c.waitForLeader(), true)
		c.waitUntilReady()
		time.Sleep(time.Minute - time.Since(start))
		require.Equal(t, expected, []commit.Result{commitRequest(c.caches[1], write), commitRequest(c.caches[1], conflict)})

		time.Sleep(commit.IDRetention + 10*time.Second - time.Since(start))
		require.Greater(t, commitRequest(c.caches[0], write).Index, expected[1].Index, "the ID and the idle session have expired")
	})
}

func TestForwarderLeavesSilentLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 30*time.Millisecond)
		require.Equal(t, commit.OutcomeCommitted, commitRequest(c.caches[0], newSet("order:a", "1")).Outcome)
		previous := c.waitForLeader()
		c.PartitionNodes(previous)
		var outcome atomic.Int32
		request := newSet("order:a", "2")
		c.caches[0].NewSequence().Submit(&request, func(result commit.Result) { outcome.Store(int32(result.Outcome)) })
		delete(c.members, previous)
		poller.WaitUntil(c.T, "an election", func() bool {
			for _, running := range c.members {
				if running.GetStatus().Details["is_leader"] == true {
					return true
				}
			}
			return false
		})
		time.Sleep(150 * time.Millisecond)
		require.EqualValues(t, commit.OutcomeCommitted, outcome.Load())
	})
}

func TestRestartedMemberWaitsToCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		written := commitRequest(c.caches[0], newSet("price:a", "199"))
		const tightBudget = 100 * time.Millisecond
		readEscalated := func(budget time.Duration) lookup.Answer {
			var batch lookup.Batch
			batch.Budget = budget
			batch.AddKey([]byte("price:a"), written.Index)
			c.caches[0].escalations.Read(t.Context(), &batch, []int{0})
			return batch.Items[0].Answer
		}
		c.PartitionNodes("source-0", "cache-0")
		c.restartMember("source-0", false)
		time.Sleep(6 * time.Second)
		status := c.members["source-0"].GetStatus()
		require.False(t, status.IsReady)
		require.Contains(t, status.Details["waiting_for"], "leader")
		require.Equal(t, lookup.StateRefused, readEscalated(0).State)
		require.Equal(t, lookup.StateRefused, readEscalated(tightBudget).State)
		env := c.caches[0].env
		pool := routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock)
		defer pool.Close()
		_, err := stream.FetchStatus(t.Context(), env.Clock, pool.GetPeer(c.members["source-0"].env.Self.NodeAddress), &stream.Request{})
		require.ErrorContains(t, err, "has not caught up")

		c.HealFaults()
		c.waitUntilReady()
		time.Sleep(time.Second)
		requireAnswer := func(budget, maxAge time.Duration) {
			answer := readEscalated(budget)
			require.Equal(t, "199", string(answer.Value), answer.Reason)
			require.Equal(t, written.Index, answer.Version)
			require.Less(t, answer.Moment.ComputeAge(env.Clock.Now()), maxAge)
		}
		requireAnswer(0, 50*time.Millisecond+freshness.WatermarkInterval-freshness.TightWatermarkInterval)
		requireAnswer(tightBudget, 50*time.Millisecond)
	})
}
