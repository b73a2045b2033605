package freshpath_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestReadEndsByItsTimeoutOnCongestedConnections(t *testing.T) {
	for name, impair := range map[string]func(*fakeCluster){
		"narrow link":  func(c *fakeCluster) { c.byteDelay = 200 * time.Microsecond },
		"busy caches":  func(c *fakeCluster) { c.readCost = 10 * time.Millisecond },
		"stale caches": func(c *fakeCluster) { c.age, c.replyDelay = 8*time.Second, 1100*time.Millisecond },
		"second rounds": func(c *fakeCluster) {
			c.replyDelay = 1100 * time.Millisecond
			c.editAnswer = func(_ string, _ *lookup.Batch, item *lookup.Item) {
				item.AsOf = max(item.Floor, c.asOf) + freshness.CommitIndex(len(item.Key))
				item.Version, item.ValidFrom = item.AsOf, item.AsOf
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
				cluster.update(func() { impair(cluster) })
				latencies := make([]time.Duration, 4000)
				var reads sync.WaitGroup
				var overloadedCount atomic.Int32
				for i := range latencies {
					keys := []string{fmt.Sprintf("order:{a}:%d", i), "stock:{b}:long-name", "order:{b}:longer-name"}[:1+i%3]
					reads.Go(func() {
						startedAt := time.Now()
						results, _ := client.NewSession().GetMany(t.Context(), keys, freshpath.WithSnapshot())
						latencies[i] = time.Since(startedAt)
						if slices.ContainsFunc(results, isOverloaded) {
							overloadedCount.Add(1)
						}
					})
					time.Sleep(2 * time.Millisecond)
				}
				reads.Wait()
				// Busy caches shed most reads, which keeps the longest latency near 1 s, on either side of it.
				require.True(t, slices.Max(latencies) > time.Second || int(overloadedCount.Load()) > len(latencies)/2,
					"the connections were not congested: max_latency=%s overloaded_count=%d", slices.Max(latencies), overloadedCount.Load())
				require.Less(t, slices.Max(latencies), 2510*time.Millisecond)
			})
		})
	}
}

func isOverloaded(result freshpath.Result) bool {
	refusal, isRefusal := errors.AsType[*freshpath.RefusalError](result.Err)
	return isRefusal && refusal.Code == freshpath.RefusalOverloaded
}
