package workload

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// configWithoutAggregates has only the view that memoryStore computes.
const configWithoutAggregates = `
paths:
  order_status:    {tables: [order],       budget: 2s,  policy: escalate}
  prices:          {tables: [price, card], budget: 5s,  policy: escalate}
  stock_levels:    {tables: [stock],       budget: 30s, policy: degrade, max_stale: 1h}
  recommendations: {tables: [rec],         budget: 10m, policy: degrade, max_stale: 24h}
`

func newTestOptions(t testing.TB, store Store) Options {
	cfg, err := config.Parse("test.yaml", []byte(configWithoutAggregates))
	require.NoError(t, err)
	return Options{
		Store: store, Config: cfg, Catalog: Catalog{FirstStore: 3, StoreCount: 2, ItemCount: 100}, Rates: Rates{Reads: 500, Writes: 300},
		Seed: 1, SessionCount: 50, EscalationCounters: map[string]Counter{"source": func(context.Context) (uint64, error) { return 0, nil }},
	}
}

func newDriver(t testing.TB, options Options) *Driver {
	driver, err := New(options)
	require.NoError(t, err)
	return driver
}

// runAndCheck calls prepare, runs for three seconds, reads back, and returns the verdict.
func runAndCheck(t *testing.T, options Options, prepare func(*Driver, context.Context) error) *history.Report {
	var recorded bytes.Buffer
	options.History = &recorded
	driver := newDriver(t, options)
	require.NoError(t, prepare(driver, t.Context()))
	driver.Run(t.Context(), 3*time.Second)
	require.NoError(t, driver.ReadBack(t.Context()))
	require.NoError(t, driver.Close())
	report, err := history.Check(t.Context(), history.Options{}, bytes.NewReader(recorded.Bytes()))
	require.NoError(t, err)
	return report
}

func TestRunIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		options := newTestOptions(t, store)
		options.Rates.FeedRows, store.losesReplies = 1000, true
		report := runAndCheck(t, options, (*Driver).LoadCatalog)
		require.NoError(t, report.Err())
		require.Positive(t, report.ConflictCount)
		require.Positive(t, report.ResolvedCount)
		require.Greater(t, report.ReadBackKeyCount, options.Catalog.CountKeys())
	})
}

func TestRunOnExistingDataIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		options := newTestOptions(t, store)
		require.NoError(t, runAndCheck(t, options, (*Driver).LoadCatalog).Err())

		report := runAndCheck(t, options, func(*Driver, context.Context) error { return nil })
		require.NoError(t, report.Err())
		require.Greater(t, report.UnverifiedCount, int64(1000))

		options.Catalog.ItemCount = 50
		report = runAndCheck(t, options, (*Driver).LoadCatalog)
		require.NoError(t, report.Err())
		require.EqualValues(t, options.Catalog.StoreCount, report.UnverifiedCount, "only the markers are inherited")
		require.LessOrEqual(t, len(store.rows), options.Catalog.CountKeys()+options.Catalog.StoreCount)
	})
}

func TestStaleStoreIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		report := runAndCheck(t, newTestOptions(t, store), func(driver *Driver, ctx context.Context) error {
			err := driver.LoadCatalog(ctx)
			store.frozen = &memoryStore{rows: maps.Clone(store.rows), index: store.index}
			return err
		})
		require.Positive(t, report.Violations[history.RuleBounded].Count)
		require.Positive(t, report.Violations[history.RuleMonotonic].Count)
	})
}

func TestMixMatchesSpecification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		options := newTestOptions(t, store)
		options.Rates = Rates{Reads: 10_000, Writes: 500}
		driver := newDriver(t, options)
		var keyCount, absentCount, deleteCount, valueBytes float64
		store.onRead = func(answers []history.Answer) {
			stores := map[string]bool{}
			for _, answer := range answers {
				stores[strings.Split(answer.Key, ":")[1]] = true
				keyCount++
				if strings.HasSuffix(answer.Key, "x") {
					absentCount++
				}
			}
			require.Len(t, stores, 1)
		}
		store.onCommit = func(write *history.Write) {
			valueBytes = max(valueBytes, float64(len(write.Mutations[0].Value)))
			if write.Mutations[0].IsDelete {
				deleteCount++
			}
		}
		summary := driver.Run(t.Context(), 4*time.Second)
		checkoutCount := summary.FindSeries(SeriesCheckout).CountRequests()
		requestCount := float64(summary.Reads.CountRequests())
		for name, share := range map[string]float64{"order_status": 0.25, "prices": 0.35, "stock_levels": 0.30, "recommendations": 0.10} {
			require.InDelta(t, share, float64(summary.FindSeries(name).CountRequests())/requestCount, 0.01, name)
		}
		ownReadCount := float64(summary.FindSeries(SeriesOwnRead).CountRequests())
		require.InEpsilon(t, 40_000, requestCount+ownReadCount-float64(checkoutCount), 0.02)
		require.InEpsilon(t, 2000, summary.Writes.CountRequests(), 0.1)
		require.InEpsilon(t, 0.01, ownReadCount/requestCount, 0.15)
		require.InEpsilon(t, 10, float64(summary.Reads.KeyCount)/requestCount, 0.02)
		require.InEpsilon(t, 0.05, absentCount/keyCount, 0.05)
		require.Greater(t, valueBytes, 2000.0)
		require.Positive(t, deleteCount)
		require.Positive(t, checkoutCount)
		require.Positive(t, store.moveCount)
	})
}

func TestZipfSamplerMatchesDistribution(t *testing.T) {
	const rankCount, drawCount = 50, 1_000_000
	sampler, random := newZipfSampler(rankCount, zipfExponent), rand.New(rand.NewPCG(1, 2))
	var counts [rankCount]float64
	for range drawCount {
		counts[sampler.drawRank(random)]++
	}
	for rank, count := range counts {
		require.InEpsilon(t, math.Pow(float64(rank+1), -zipfExponent), count/counts[0], 0.06, "rank=%d", rank)
	}
}

func TestSeedDeterminesReads(t *testing.T) {
	listKeys := func(seed uint64) (keys []string) {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore()
			store.onRead = func(answers []history.Answer) { keys = append(keys, answers[len(answers)-1].Key) }
			options := newTestOptions(t, store)
			options.Seed, options.Rates.Writes = seed, 0
			require.Zero(t, newDriver(t, options).Run(t.Context(), time.Second).Writes.CountRequests())
		})
		slices.Sort(keys)
		return keys
	}
	require.Equal(t, listKeys(1), listKeys(1))
	require.NotEqual(t, listKeys(1), listKeys(2))
}

func TestSlowStoreDoesNotSlowArrivals(t *testing.T) {
	run := func(readLatency time.Duration) (reads Series) {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore()
			store.readLatency = readLatency
			options := newTestOptions(t, store)
			options.Rates = Rates{Reads: 6000}
			reads = newDriver(t, options).Run(t.Context(), 4*time.Second).Reads
		})
		return reads
	}
	const readTimeout = 2500 * time.Millisecond
	fast, slow, hanging := run(time.Millisecond), run(readTimeout), run(10*time.Second)
	require.Equal(t, fast.CountRequests(), slow.CountRequests())
	require.Equal(t, fast.CountRequests(), hanging.CountRequests())
	require.Zero(t, fast.RefusedCount+slow.RefusedCount)
	require.Equal(t, time.Millisecond, fast.MaxLatency)
	require.Equal(t, readTimeout, slow.MaxLatency)
	require.Equal(t, 10*time.Second, hanging.MaxLatency)
	require.Positive(t, hanging.DroppedCount)
	require.Equal(t, hanging.DroppedCount, hanging.RefusedCount)
}

func TestLateStartCountsAsLatencyAndLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := newDriver(t, newTestOptions(t, newMemoryStore()))
		window := driver.OpenWindow()
		driver.arrivalsEndAt.Store(int64(2 * time.Second))
		time.Sleep(time.Second)
		driver.scheduleStream(t.Context(), driver.listStreams()[2], rand.New(rand.NewPCG(1, 1)), 0)
		window.Close()
		summary := window.Summarize()
		require.Greater(t, summary.Reads.MaxLatency, 900*time.Millisecond)
		require.Equal(t, summary.Reads.MaxLatency, summary.FindSeries(SeriesLateness).MaxLatency)
		require.Contains(t, summary.FormatLine(), "generator late by")
	})
}

func TestSaturatedGeneratorBoundsRequestsAndReportsLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := newMemoryStore(), time.Now()
		store.readLatency = 2 * time.Second
		options := newTestOptions(t, store)
		options.Rates = Rates{Reads: 12_000}
		options.ReadCPUTime = func() time.Duration { return time.Since(start) * time.Duration(runtime.GOMAXPROCS(0)) }
		summary := newDriver(t, options).Run(t.Context(), 8*time.Second)
		// Each worker ends one read in any period of readLatency.
		workerCount := summary.Reads.ByEnd.sumBuckets(int(6*time.Second/endResolution), int(8*time.Second/endResolution)).Served
		require.EqualValues(t, store.CountRegions()*readStreamCount*maxSaturatedCount, workerCount)
		require.Greater(t, summary.FindSeries(SeriesLateness).P99, time.Second)
	})
}

func TestHangingCommitsDelayNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		store.commitLatency = 10 * time.Second
		options := newTestOptions(t, store)
		options.Rates = Rates{Writes: 1500}
		summary := newDriver(t, options).Run(t.Context(), 12*time.Second)
		require.Positive(t, summary.Writes.DroppedCount)
		require.Positive(t, summary.Reads.FreshCount)
		require.Zero(t, summary.Reads.MaxLatency)
		require.Zero(t, summary.FindSeries(SeriesLateness).MaxLatency)
	})
}

func TestStepChangesRateInTimeline(t *testing.T) {
	fileName := filepath.Join(t.TempDir(), "timeline.csv")
	var readCounts []int64
	synctest.Test(t, func(t *testing.T) {
		timeline, err := CreateTimelineFile(fileName)
		require.NoError(t, err)
		options := newTestOptions(t, newMemoryStore())
		options.Rates, options.Steps = Rates{}, make([]RateStep, 1)
		require.NoError(t, options.Steps[0].UnmarshalText([]byte("1s:read-rate=2000")))
		options.OnInterval = func(interval *Interval) {
			readCounts = append(readCounts, interval.Reads.CountRequests())
			timeline.WriteInterval(interval)
		}
		newDriver(t, options).Run(t.Context(), 3*time.Second)
		require.NoError(t, timeline.Close())
	})
	require.Len(t, readCounts, 3)
	require.Zero(t, readCounts[0])
	require.InEpsilon(t, 2000, readCounts[2], 0.1)
	content, err := os.ReadFile(fileName)
	require.NoError(t, err)
	records, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	require.NoError(t, err)
	require.Equal(t, []string{"3.000", "1.000", "read:all"}, records[len(records)-1][:3])
}

func TestInvalidOptionsNameTheCause(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		"152 keys per store":  func(o *Options) { o.Catalog = NewCatalog(100, 10) },
		"stores=0":            func(o *Options) { o.Catalog = NewCatalog(1000, 0) },
		"reads=NaN":           func(o *Options) { o.Rates.Reads = math.NaN() },
		"writes=-1":           func(o *Options) { o.Rates.Writes = -1 },
		"hot_store_share=1.5": func(o *Options) { o.HotStoreShare = 1.5 },
		`base table "price"`:  func(o *Options) { o.Config = &config.Config{} },
	} {
		options := newTestOptions(t, newMemoryStore())
		modify(&options)
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestHTTPCounterSumsLabelsAndRequiresMetric(t *testing.T) {
	readCounter := func(page string) (uint64, error) {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, page) }))
		defer server.Close()
		return NewHTTPCounter(server.Client(), server.Listener.Addr().String())(t.Context())
	}
	count, err := readCounter("other 5\n" + EscalationMetric + `{path="a b"} 1e+06` + "\n" + EscalationMetric + `{path="c"} 2` + "\n")
	require.NoError(t, err)
	require.EqualValues(t, 1_000_002, count)
	_, err = readCounter("other 5\n")
	require.ErrorContains(t, err, "no metric")
}

func FuzzRateStep(f *testing.F) {
	for _, seed := range []string{"20s:read-rate=4000", "1m:feed-rate=0", "5s:write-rate=-1", "5s:speed=1", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var step RateStep
		if step.UnmarshalText([]byte(text)) == nil {
			require.True(t, step.time >= 0 && step.rate >= 0 && step.rate <= maxRate && new(Rates).findRate(step.name) != nil)
		}
	})
}

// emptyStore answers at once that every key is absent.
type emptyStore struct{ memoryStore }

func (s *emptyStore) NewSession(int) Session { return s }

func (*emptyStore) Read(_ context.Context, answers []history.Answer) (time.Time, error) {
	for i := range answers {
		answers[i].Status = history.StatusFresh
	}
	return time.Time{}, nil
}

// BenchmarkReadRequest measures the generator's own work for one request: drawing, recording and counting.
func BenchmarkReadRequest(b *testing.B) {
	options := newTestOptions(b, &emptyStore{})
	options.Catalog, options.SessionCount = NewCatalog(1_000_000, 100), DefaultSessionCount
	w := newDriver(b, options).newWorker(0, 0)
	b.ReportAllocs()
	for seed := uint64(0); b.Loop(); seed++ {
		w.beginRequest(arrival{seed: seed})
		w.seriesIndex = w.planRead()
		w.executeRead(b.Context())
	}
}
