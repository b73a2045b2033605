package write

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestTimeoutOutcomes(t *testing.T) {
	for name, testCase := range map[string]struct {
		breakDatabase func(*fakeDatabase)
		expected      commit.Outcome
	}{
		"no leader": {func(d *fakeDatabase) { d.leadership.Store(Leadership{Term: 2}) }, commit.OutcomeUnavailable},
		"rejected":  {func(d *fakeDatabase) { d.isRejected.Store(true) }, commit.OutcomeUnavailable},
		"no reply":  {func(d *fakeDatabase) { d.isSilent.Store(true) }, commit.OutcomeUnknown},
		"no reply, then rejected": {func(d *fakeDatabase) {
			d.isSilent.Store(true)
			time.AfterFunc(time.Second, func() {
				d.isRejected.Store(true)
				d.isSilent.Store(false)
				d.leadership.Store(Leadership{IsLeader: true, Term: 2})
			})
		}, commit.OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				database := &fakeDatabase{}
				forwarders, _ := startForwarders(t, database, 1, nil)
				testCase.breakDatabase(database)
				synctest.Wait()
				start, sequence, request := time.Now(), forwarders[0].NewSequence(), newRequest(1, 1)
				withoutID := submitRequest(sequence, request)
				request.ID = []byte("id")
				possibleRetry := submitRequest(sequence, request)
				request.IsFirstAttempt = true
				require.Equal(t, testCase.expected, (<-submitRequest(sequence, request)).Outcome)
				require.Equal(t, testCase.expected, (<-withoutID).Outcome)
				require.Equal(t, commit.OutcomeUnknown, (<-possibleRetry).Outcome)
				require.LessOrEqual(t, time.Since(start), 2500*time.Millisecond)
			})
		})
	}
}

func TestInvalidRequestAndStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := &fakeDatabase{}
		database.isSilent.Store(true)
		forwarders, stop := startForwarders(t, database, 1, nil)
		sequence := forwarders[0].NewSequence()
		require.Equal(t, commit.OutcomeInvalid, (<-submitRequest(sequence, &commit.Request{})).Outcome)
		sent := submitRequest(sequence, newRequest(1, 1))
		synctest.Wait()
		stop()
		require.Equal(t, commit.OutcomeUnknown, (<-sent).Outcome)
		require.Equal(t, commit.OutcomeUnavailable, (<-submitRequest(sequence, newRequest(1, 1))).Outcome)
	})
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{latency: time.Second}, 1, nil)
		large, acceptedCount := newRequest(1, keyspace.MaxValueBytes), 0
		for ; len(submitRequest(forwarders[0].NewSequence(), large)) == 0; acceptedCount++ {
			require.Less(t, acceptedCount, (maxLaneCost+laneBudget)/keyspace.MaxValueBytes+1)
			synctest.Wait()
		}
		require.Equal(t, commit.CodeOverloaded, (<-submitRequest(forwarders[0].NewSequence(), large)).Code)
		require.Equal(t, commit.OutcomeCommitted, (<-submitRequest(forwarders[0].NewSequence(), newRequest(1, 1))).Outcome, "the interactive lane has its own limit")
	})
}

// runFeed keeps depth transactions of rowCount rows pending until ctx ends, and counts the committed rows.
func runFeed(ctx context.Context, forwarder *Forwarder, depth, rowCount int, committedRowCount *atomic.Int64) {
	sequence, request, slots := forwarder.NewSequence(), newRequest(rowCount, 60), make(chan struct{}, depth)
	for ctx.Err() == nil {
		slots <- struct{}{}
		sequence.Submit(request, func(result commit.Result) {
			if result.Outcome == commit.OutcomeCommitted {
				committedRowCount.Add(int64(rowCount))
			}
			<-slots
		})
	}
}

// The feed alone would queue 300 ms of work at a source that commits 100,000 rows a second.
func TestBulkFeedDoesNotDelayCheckout(t *testing.T) {
	for _, latency := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		for _, rowCount := range []int{1, 500} {
			t.Run(fmt.Sprintf("latency=%v rowCount=%d", latency, rowCount), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					forwarders, _ := startForwarders(t, &fakeDatabase{latency: latency, timePerRow: 10 * time.Microsecond}, 2, nil)
					measureCheckout := func(forwarder *Forwarder) time.Duration {
						sentAt := time.Now()
						require.Equal(t, commit.OutcomeCommitted, (<-submitRequest(forwarder.NewSequence(), newRequest(2, 100))).Outcome)
						return time.Since(sentAt)
					}
					calmLatency := measureCheckout(forwarders[0])
					require.LessOrEqual(t, calmLatency, latency+time.Millisecond, "a slow calm sample would loosen the limit")
					ctx, stopFeed := context.WithCancel(t.Context())
					var committedRowCount atomic.Int64
					var feed sync.WaitGroup
					feed.Go(func() { runFeed(ctx, forwarders[0], 30_000/rowCount, rowCount, &committedRowCount) })
					time.Sleep(1500 * time.Millisecond)
					committedRowCount.Store(0)
					var latencies []time.Duration
					start := time.Now()
					for i := 0; time.Since(start) < 2*time.Second; i++ {
						latencies = append(latencies, measureCheckout(forwarders[i%2]))
						time.Sleep(3 * time.Millisecond)
					}
					rate := float64(committedRowCount.Load()) / time.Since(start).Seconds()
					t.Logf("slowest checkout=%v rows per second=%.0f", slices.Max(latencies), rate)
					require.LessOrEqual(t, slices.Max(latencies), 2*calmLatency)
					require.Greater(t, rate, 80_000.0)
					stopFeed()
					feed.Wait()
				})
			})
		}
	}
}

func TestUnrelatedDelayDoesNotSlowBulkFeed(t *testing.T) {
	for name, testCase := range map[string]struct {
		cachePrefix string
		link        simnet.Link
	}{
		"jitter":         {"cache-", simnet.Link{Jitter: 10 * time.Millisecond}},
		"longer path":    {"cache-", simnet.Link{Delay: 40 * time.Millisecond}},
		"one slow cache": {"cache-9", simnet.Link{Jitter: 300 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const capacity, measuredSeconds = 50_000, 2
				c := startFleet(t, &fakeDatabase{latency: 40 * time.Millisecond, timePerRow: time.Second / capacity}, 2, 20, nil)
				ctx, stopFeed := context.WithCancel(t.Context())
				var committedRowCount atomic.Int64
				var feed sync.WaitGroup
				defer feed.Wait()
				defer stopFeed()
				feed.Go(func() { runFeed(ctx, c.forwarders[0], 60, 250, &committedRowCount) })
				c.offerLoad(1000, 1, time.Second)
				c.network.SetLinks(slices.Collect(maps.Keys(c.hosts)), func(from, to string) (link simnet.Link) {
					if strings.HasPrefix(from, testCase.cachePrefix) || strings.HasPrefix(to, testCase.cachePrefix) {
						link = testCase.link
					}
					return link
				})
				committedRowCount.Store(0)
				c.offerLoad(1000, 1, measuredSeconds*time.Second)
				t.Logf("committed rows=%d", committedRowCount.Load())
				require.Greater(t, committedRowCount.Load(), int64(0.9*capacity*measuredSeconds))
			})
		})
	}
}

func TestLagSlowsBulkFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streamAge, committedRowCount atomic.Int64
		database := &fakeDatabase{latency: time.Millisecond, timePerRow: 4 * time.Microsecond}
		forwarders, _ := startForwarders(t, database, 1, func() time.Duration { return time.Duration(streamAge.Load()) })
		ctx, stopFeed := context.WithCancel(t.Context())
		var feed sync.WaitGroup
		feed.Go(func() { runFeed(ctx, forwarders[0], 8, 400, &committedRowCount) })
		measureRate := func(age time.Duration) int64 {
			streamAge.Store(int64(age))
			time.Sleep(100 * time.Millisecond)
			committedRowCount.Store(0)
			time.Sleep(500 * time.Millisecond)
			start := time.Now()
			<-submitRequest(forwarders[0].NewSequence(), newRequest(1, 1))
			require.Less(t, time.Since(start), 10*time.Millisecond)
			return 2 * committedRowCount.Load()
		}
		require.Greater(t, measureRate(100*time.Millisecond), int64(200_000))
		require.InDelta(t, 49_000, measureRate(750*time.Millisecond), 14_000)
		require.InDelta(t, 14_500, measureRate(time.Minute), 2000)
		require.InDelta(t, 14_500, measureRate(freshness.UnknownAge), 2000)
		measureRate(0)
		measureRate(0)
		require.Greater(t, measureRate(0), int64(200_000))
		stopFeed()
		feed.Wait()
	})
}

func TestLaggingFeedRateDoesNotGrowWithFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var committedRowCount atomic.Int64
		database := &fakeDatabase{latency: time.Millisecond, timePerRow: 4 * time.Microsecond}
		forwarders, _ := startForwarders(t, database, 10, func() time.Duration { return time.Minute })
		ctx, stopFeeds := context.WithCancel(t.Context())
		var feeds sync.WaitGroup
		defer feeds.Wait()
		defer stopFeeds()
		for _, forwarder := range forwarders {
			feeds.Go(func() { runFeed(ctx, forwarder, 2, 400, &committedRowCount) })
		}
		time.Sleep(time.Second)
		committedRowCount.Store(0)
		time.Sleep(4 * time.Second)
		require.InDelta(t, 14_500, committedRowCount.Load()/4, 2000)
	})
}

func TestSequenceKeepsOrderAcrossLanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{latency: 10 * time.Millisecond}, 1, nil)
		sequence := forwarders[0].NewSequence()
		var results []<-chan commit.Result
		for _, rowCount := range []int{1, 2000, 2000, 1, 2000, 1} {
			results = append(results, submitRequest(sequence, newRequest(rowCount, 60)))
		}
		other := <-submitRequest(forwarders[0].NewSequence(), newRequest(1, 1))
		var batchNumbers []freshness.CommitIndex
		for _, result := range results {
			batchNumbers = append(batchNumbers, (<-result).Index)
		}
		require.IsIncreasing(t, batchNumbers)
		require.Less(t, other.Index, batchNumbers[2], "another sequence overtakes the bulk lane")
	})
}

func FuzzDecode(f *testing.F) {
	sample := attempt{Batch: Batch{Session: 1, Number: 2, FirstPending: 1, Requests: codec.AppendBytes(nil, newRequest(1, 1).AppendTo(nil))}, cost: 100}
	reply := attemptReply{Reply: Reply{Verdict: VerdictApplied, Results: []byte{0}}, session: 1, number: 2}
	f.Add(sample.appendTo([]byte{1, 2}, 0))
	f.Add(reply.appendTo(new(replyHeader).appendTo(nil)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, attempts, err := decodeAttempts(payload); err == nil {
			for _, decoded := range attempts {
				var second Batch
				require.NoError(t, second.Decode(decoded.AppendTo(nil)))
				require.Equal(t, decoded.Batch, second)
			}
		}
		if header, replies, err := decodeReplies(payload); err == nil {
			encoded := header.appendTo(nil)
			for i := range replies {
				encoded = replies[i].appendTo(encoded)
			}
			secondHeader, secondReplies, err := decodeReplies(encoded)
			require.Equal(t, []any{header, replies, nil}, []any{secondHeader, secondReplies, err})
		}
	})
}

func TestFrozenCacheCommitsOnlyAfterConfirmingItsSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{}, 1, nil)
		env := forwarders[0].env
		commitRow := func() commit.Outcome { return (<-submitRequest(forwarders[0].NewSequence(), newRequest(1, 1))).Outcome }
		receiveWatermark := func() {
			time.Sleep(time.Millisecond)
			env.SavedWatermarks.Store(stream.BaseDataset, freshness.Watermark{Moment: freshness.NewMoment(env.Clock.Now())})
		}
		env.Settings.Store(env.GetSettings())
		receiveWatermark()
		testenv.ReportFreeze(env)
		require.Equal(t, commit.OutcomeUnavailable, commitRow())
		receiveWatermark()
		require.Equal(t, commit.OutcomeCommitted, commitRow())
	})
}

func TestCacheWithoutConfirmedSettingsCommitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{}, 1, nil)
		forwarders[0].env.AwaitsSettings.Store(true)
		require.Equal(t, commit.OutcomeUnavailable, (<-submitRequest(forwarders[0].NewSequence(), newRequest(1, 1))).Outcome)
		forwarders[0].env.AwaitsSettings.Store(false)
		require.Equal(t, commit.OutcomeCommitted, (<-submitRequest(forwarders[0].NewSequence(), newRequest(1, 1))).Outcome)
	})
}
