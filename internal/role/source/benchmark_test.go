package source_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

// startDiskCluster runs three members on real sockets and disks, and returns two caches' forwarders.
func startDiskCluster(b *testing.B) []*write.Forwarder {
	placement := &topology.Map{}
	for _, name := range append(slices.Clone(memberNames), "cache-0", "cache-1") {
		node := testenv.NewNode(name, topology.RoleCache)
		if slices.Contains(memberNames, name) {
			node.Role = topology.RoleSource
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		node.NodeAddress = listener.Addr().String()
		require.NoError(b, listener.Close())
		placement.Nodes = append(placement.Nodes, node)
	}
	var forwarders []*write.Forwarder
	var members []*source.Source
	for _, node := range placement.Nodes {
		env := testenv.New(b, wire.TCP{}, placement, node.Name, config.Default())
		env.Endpoint = &wire.Endpoint{Network: wire.TCP{}, Self: node}
		env.Server, env.Logger = wire.NewServer(env.Endpoint), slog.New(slog.DiscardHandler)
		if node.Role == topology.RoleCache {
			forwarders = append(forwarders, write.New(env))
			testenv.Serve(b, env, forwarders[len(forwarders)-1].Run)
			continue
		}
		env.FileSystem, env.DataDirectory = vfs.Default, b.TempDir()
		role, err := source.New(env)
		require.NoError(b, err)
		testenv.Serve(b, env, role.Run)
		members = append(members, role)
	}
	initializeSource(b, members[0])
	for _, forwarder := range forwarders {
		require.Eventually(b, func() bool { return commitRequest(forwarder, newSet("price:a", "")).Outcome == commit.OutcomeCommitted }, 20*time.Second, time.Millisecond)
	}
	return forwarders
}

var rowNumber atomic.Uint64

// fillRequest writes rowCount of a million keys, in scattered order, under a new request ID.
func fillRequest(request *commit.Request, rowCount int) {
	request.Writes = slices.Grow(request.Writes[:0], rowCount)[:rowCount]
	for i := range request.Writes {
		number, write := rowNumber.Add(1), &request.Writes[i]
		write.Key, write.Value = fmt.Appendf(write.Key[:0], "price:{s%d}:sku%d", number%200, number*7919%1_000_000), fmt.Appendf(write.Value[:0], `{"cents":%d,"currency":"USD","promotion":null}`, number)
		if i == 0 {
			request.ID = fmt.Appendf(request.ID[:0], "%016x", number)
		}
	}
}

// submitRequests keeps depth transactions pending, each on its own Sequence, while hasMore holds.
func submitRequests(b *testing.B, forwarder *write.Forwarder, depth, rowCount int, hasMore func() bool) {
	slots := make(chan struct{}, depth)
	onResult := func(result commit.Result) {
		if result.Outcome != commit.OutcomeCommitted {
			b.Errorf("result=%+v", result)
		}
		<-slots
	}
	for request := new(commit.Request); hasMore(); {
		slots <- struct{}{}
		fillRequest(request, rowCount)
		forwarder.NewSequence().Submit(request, onResult)
	}
	for range depth {
		slots <- struct{}{}
	}
}

// BenchmarkDurableWrites measures single-key transactions with request IDs, closed loop.
func BenchmarkDurableWrites(b *testing.B) {
	for _, depth := range []int{1, 256, 2048} {
		b.Run(fmt.Sprint("depth=", 2*depth), func(b *testing.B) {
			forwarders := startDiskCluster(b)
			var remainingCount atomic.Int64
			remainingCount.Store(int64(b.N))
			b.ResetTimer()
			var writers sync.WaitGroup
			for _, forwarder := range forwarders {
				writers.Go(func() { submitRequests(b, forwarder, depth, 1, func() bool { return remainingCount.Add(-1) >= 0 }) })
			}
			writers.Wait()
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
		})
	}
}

// BenchmarkCheckoutBesideFeed sends 1,000 small transactions a second, open loop, through the cache that
// also takes a feed of 500-row transactions.
func BenchmarkCheckoutBesideFeed(b *testing.B) {
	for _, feed := range []struct {
		name     string
		interval time.Duration
	}{{"calm", time.Hour}, {"100k", 5 * time.Millisecond}, {"unlimited", 0}} {
		b.Run(feed.name, func(b *testing.B) {
			forwarder := startDiskCluster(b)[0]
			ctx, stopFeed := context.WithCancel(b.Context())
			var pending sync.WaitGroup
			start, feedCount := time.Now(), 0
			pending.Go(func() {
				submitRequests(b, forwarder, 64, 500, func() bool {
					feedCount++
					return watch.Sleep(ctx, time.Until(start.Add(time.Duration(feedCount)*feed.interval)))
				})
			})
			latencies, request := make([]time.Duration, b.N), new(commit.Request)
			for i := range latencies {
				time.Sleep(time.Until(start.Add(time.Duration(i) * time.Millisecond)))
				fillRequest(request, 2)
				pending.Add(1)
				forwarder.NewSequence().Submit(request, func(commit.Result) {
					latencies[i] = time.Since(start) - time.Duration(i)*time.Millisecond
					pending.Done()
				})
			}
			stopFeed()
			pending.Wait()
			slices.Sort(latencies)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(feedCount-1)*500/time.Since(start).Seconds(), "feed-rows/s")
		})
	}
}

// offerTransactions submits rate transactions a second, open loop. It returns the sorted latencies of those that commit.
func offerTransactions(forwarder *write.Forwarder, rate float64, rowCount int, duration time.Duration) []time.Duration {
	var pending sync.WaitGroup
	start, request, latencies := time.Now(), new(commit.Request), make([]time.Duration, int(rate*duration.Seconds()))
	for i := range latencies {
		scheduledAt := start.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		time.Sleep(time.Until(scheduledAt))
		fillRequest(request, rowCount)
		pending.Add(1)
		forwarder.NewSequence().Submit(request, func(result commit.Result) {
			if result.Outcome == commit.OutcomeCommitted {
				latencies[i] = time.Since(scheduledAt)
			}
			pending.Done()
		})
	}
	pending.Wait()
	slices.Sort(latencies)
	return slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency == 0 })
}

// BenchmarkWriteOverload measures the capacity for b.N interactive transactions, closed loop, and then offers twice that.
func BenchmarkWriteOverload(b *testing.B) {
	const rowCount, depth = 25, 256
	forwarder, remainingCount := startDiskCluster(b)[0], b.N
	start := time.Now()
	submitRequests(b, forwarder, depth, rowCount, func() bool {
		remainingCount--
		return remainingCount >= 0
	})
	duration := time.Since(start)
	capacity := float64(b.N) / duration.Seconds()
	latencies := offerTransactions(forwarder, 2*capacity, rowCount, duration)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(capacity*rowCount, "peak-rows/s")
	b.ReportMetric(float64(len(latencies))/float64(b.N), "goodput/peak")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "overload-p99-ms")
	latencies = offerTransactions(forwarder, max(1, capacity/4), rowCount, 2*time.Second)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "afterwards-p99-ms")
}
