package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// coldRegionShare of the capacity is the load under which pinned caches restart.
	coldRegionShare = 0.65
	// checkpointDuration lets every cache save the hot keys of the present load.
	checkpointDuration = 25 * time.Second
	stockReadInterval  = time.Millisecond
	stockKey           = "order:{stock-client}:1"
)

// fetchHTTPStatusCode returns zero if the connection fails.
func fetchHTTPStatusCode(ctx context.Context, n localcluster.ManifestNode, path string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTPAddress+path, nil)
	if err != nil {
		return 0
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil || response.Body.Close() != nil {
		return 0
	}
	return response.StatusCode
}

// expectNoStockRefusal reads from cache alone during steps, over the Redis protocol and HTTP. A failed connection
// counts as no reply.
func (r *run) expectNoStockRefusal(label string, cache localcluster.ManifestNode, steps func()) {
	// The client would log each failed dial.
	logging.Disable()
	client := redis.NewClient(&redis.Options{Addr: cache.RESPAddress, MaxRetries: -1, DialerRetries: 1})
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	var readers sync.WaitGroup
	reads := map[string]func() (isAnswered, isRefused bool){
		"Redis": func() (isAnswered, isRefused bool) {
			err := client.Get(ctx, stockKey).Err()
			_, isErrorReply := errors.AsType[redis.Error](err)
			return errors.Is(err, redis.Nil), isErrorReply && !errors.Is(err, redis.Nil)
		},
		"HTTP": func() (isAnswered, isRefused bool) {
			statusCode := fetchHTTPStatusCode(ctx, cache, "/v1/keys/"+stockKey)
			return statusCode == http.StatusNotFound, statusCode != 0 && statusCode != http.StatusNotFound
		},
	}
	counts := map[string]*struct{ answers, refusals float64 }{"Redis": {}, "HTTP": {}}
	for protocol, readKey := range reads {
		readers.Go(func() {
			for watch.Sleep(ctx, stockReadInterval) {
				if isAnswered, isRefused := readKey(); isAnswered {
					counts[protocol].answers++
				} else if isRefused {
					counts[protocol].refusals++
				}
			}
		})
	}
	steps()
	cancel()
	readers.Wait()
	r.require(client.Close())
	for _, protocol := range []string{"Redis", "HTTP"} {
		r.expectAtLeast(label+": "+protocol+" answers", counts[protocol].answers, 1, formatCount)
		r.expectAtMost(label+": "+protocol+" refusals", counts[protocol].refusals, 0, formatCount)
	}
}

// runCacheStart has stock clients on a cache that starts, resumes or loses its upstreams.
func runCacheStart(r *run) {
	r.measureCalm()
	for i, event := range []struct {
		name  string
		apply func(cache localcluster.ManifestNode)
	}{
		{"restarted", func(cache localcluster.ManifestNode) { r.apply(localcluster.ActionRestart, cache.Name) }},
		{"restarted without its disk", r.restartWiped},
		{"paused for 2.5 s", func(cache localcluster.ManifestNode) {
			r.apply(localcluster.ActionPause, cache.Name)
			r.sleep(2500 * time.Millisecond)
			r.apply(localcluster.ActionResume, cache.Name)
		}},
		{"5 s behind all its upstreams", func(cache localcluster.ManifestNode) {
			r.inject(localcluster.Action{
				Kind: localcluster.ActionDelay, Nodes: "source,replica,view", To: cache.Name, Duration: 5 * time.Second,
			})
			r.sleep(calmDuration)
			r.heal()
		}},
	} {
		cache := r.cluster.GetManifest().SelectNodes(topology.RoleCache, regions[i%len(regions)])[0]
		label := cache.Name + " " + event.name
		r.expectNoStockRefusal(label, cache, func() {
			r.expectTargetFreshShare(label, r.observe(func() {
				event.apply(cache)
				r.sleep(calmDuration)
			}).Summarize())
		})
	}
}

// runCacheHealth requires that /readyz fails on a cache that is cut off, and on none for a source outage.
func runCacheHealth(r *run) {
	r.measureCalm()
	caches := r.selectNodes(roleCache)
	isHealthy := func(cache localcluster.ManifestNode) bool {
		return fetchHTTPStatusCode(r.ctx, cache, "/readyz") == http.StatusOK
	}
	r.isolate(caches[0].Name)
	r.expectWithin("cut off until /readyz fails",
		r.waitUntil("/readyz fails", func() bool { return !isHealthy(caches[0]) }), 4*time.Second)
	r.heal()
	r.expectWithin("healed until /readyz passes",
		r.waitUntil("/readyz passes", func() bool { return isHealthy(caches[0]) }), 4*time.Second)

	r.apply(localcluster.ActionKill, roleSource)
	var failureCount float64
	for endsAt := time.Now().Add(r.getDuration(outageDuration / 2)); time.Now().Before(endsAt) && r.ctx.Err() == nil; {
		for _, cache := range caches {
			if !isHealthy(cache) {
				failureCount++
			}
		}
		r.sleep(100 * time.Millisecond)
	}
	r.expectAtMost("source outage: failed checks of /readyz", failureCount, 0, formatCount)
	r.endOutage()
}

// runColdRegion kills every cache of a region at once, and starts them with and without their disks.
func runColdRegion(r *run) {
	if r.options.CoreCount != 0 {
		r.setRates(scaleRates(r.options.computeRates(), coldRegionShare/capacityShare))
	}
	r.measureCalm()
	for regionIndex, isWiped := range []bool{false, true} {
		r.sleep(checkpointDuration)
		calm := r.measureFor(2 * time.Second)
		caches := r.cluster.GetManifest().SelectNodes(topology.RoleCache, regions[regionIndex])
		var names []string
		for _, cache := range caches {
			names = append(names, cache.Name)
		}
		label := fmt.Sprintf("the caches of %s restarted, wiped=%t", regions[regionIndex], isWiped)
		restarted := r.measure(func() {
			nodes := strings.Join(names, ",")
			r.inject(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: nodes, Wipe: isWiped})
			var duration time.Duration
			for _, cache := range caches {
				duration += r.waitUntil(cache.Name+" is warm", func() bool {
					status, err := node.FetchStatus(r.ctx, cache.HTTPAddress)
					return err == nil && status.IsCurrent() && !status.IsWarming()
				})
			}
			r.expectWithin(label+": until warm", duration, calmDuration)
			r.sleep(max(0, calmDuration-duration))
		})
		warm, local := r.measureFor(2*time.Second), restarted.window.Summarize(regionIndex)
		r.expectTargetFreshShare(label, local)
		r.reportValue(label+": read p99", float64(local.Reads.P99), formatLatency)
		r.reportValue(label+": escalations", float64(restarted.EscalationCount), formatCount)
		r.expectAtLeast(label+": hit share after 5 s / calm",
			computeHitShare(warm, names)/computeHitShare(calm, names), 0.97, formatShare)
	}
}

func computeHitShare(p *phase, names []string) float64 {
	var hitCount, missCount float64
	for _, name := range names {
		hitCount, missCount = hitCount+p.computeGrowth(metricHits, name), missCount+p.computeGrowth(metricMisses, name)
	}
	return hitCount / cmp.Or(hitCount+missCount, 1)
}
